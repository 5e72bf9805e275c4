// The chart of one query, in its detail and on the board alike: its band, or those of its groups.

import { bandChart, groupsChart, recent } from "../charts/band.js";
import { nowUs } from "../data/clock.js";
import { GroupTimelines } from "../data/group-timelines.js";
import { thresholdOf, withoutVoidValue } from "../data/language.js";
import { choice } from "../ui/parts.js";
import { chooseWindow, WINDOW_MINUTES, windowMinutes } from "../ui/route.js";

/** All charts cover the same time, so that they can be compared. */
export function windowChoice() {
  const options = WINDOW_MINUTES.map((minutes) => [minutes, `${minutes} min`]);
  return choice(options, windowMinutes(), chooseWindow);
}

export class QueryChart {
  #groups;

  constructor(id) {
    this.id = id;
    this.#groups = new GroupTimelines(id);
  }

  /**
   * Returns the `chart`, the `timeline` that it is of, the part of that which is `shown`, and the
   * `groups` that it draws together. There are none of those if one is chosen.
   */
  draw(query, whole, chosenName) {
    const kept = this.#groups.follow(whole, chosenName);
    const chosen = kept.find(({ name }) => name === chosenName);
    const timeline = chosen?.timeline ?? whole;
    const untilUs = nowUs();
    const withTrueValues = (stretch) => ({
      ...stretch,
      answers: stretch.answers.map((answer) => withoutVoidValue(answer, query.query)),
    });
    const shown = recent(timeline, windowMinutes() * 60e6, untilUs);
    shown.stretches = shown.stretches.map(withTrueValues);
    const withStretches = (group) => ({
      ...group,
      stretches: group.timeline.stretches(shown.fromUs, untilUs).map(withTrueValues),
    });
    const groups = chosen ? [] : kept.map(withStretches);
    const threshold = thresholdOf(query.query);
    const chart =
      timeline.answers.length > 0 &&
      (groups.length > 0 ? groupsChart(shown, groups, threshold) : bandChart(shown, threshold));
    return { chart, timeline, shown, groups, threshold };
  }
}
