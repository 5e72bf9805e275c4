// The timelines of a few groups of one query. There can be a thousand, so only those drawn are kept.

import { labelsText } from "../ui/format.js";
import { get, queryPath } from "./api.js";
import { recentSpan, Timeline } from "./timeline.js";

export const COLOURS = Array.from({ length: 8 }, (_, index) => `group-${index}`);

/**
 * An answer's groups, or the leaders of its ranking of groups, each as an answer of its own with a
 * `name`. Those most worth drawing come first.
 */
export function groupsOf(answer) {
  const { groups, ranking = [], revision, timestamp_us, expires_us, status, act_on } = answer ?? {};
  const size = ({ reported, lo = 0 }) => reported?.lo ?? lo;
  const leaders = ranking
    .filter((leader) => leader.labels)
    .map((leader) => ({ ...leader, status, act_on }));
  const parts = groups?.toSorted((a, b) => size(b) - size(a)) ?? leaders;
  const times = { revision, timestamp_us, expires_us, window: answer?.window };
  return parts.map((part) => ({ ...part, ...times, name: labelsText(part) }));
}

/** The labels by which the history knows a group. With none it would be the whole query. */
export function trackOf({ labels }) {
  return Object.keys(labels).length > 0 ? labels : { leeway_group: "unlabelled" };
}

export class GroupTimelines {
  #id;
  #answer = null;
  #chosenName;

  /** Each has a `name`, a `colour` and a `timeline`. */
  #kept = [];

  constructor(id) {
    this.#id = id;
  }

  /** Catches up with the whole query's timeline, and returns the groups to draw. */
  follow(whole, chosenName) {
    if (whole.latest !== this.#answer || chosenName !== this.#chosenName) {
      if (whole.latest && whole.latest.revision !== this.#answer?.revision) {
        this.#kept = [];
      }
      this.#answer = whole.latest;
      this.#chosenName = chosenName;
      const groups = groupsOf(whole.latest);
      // While the query is unavailable, the groups that it last had stay on the chart.
      if (whole.latest && (groups.length > 0 || whole.latest.status !== "unavailable")) {
        this.#keep(this.#worthDrawing(groups));
      }
    }
    for (const { name, timeline } of this.#kept) {
      const isOfGroup = (event) => labelsText(event) === name;
      timeline.spikes = whole.spikes.filter(isOfGroup);
      timeline.estimates = whole.estimates.filter(isOfGroup);
    }
    return this.#kept;
  }

  /** A group that is drawn stays so, unless a chosen or a firing one needs its place. */
  #worthDrawing(groups) {
    const worth = ({ name, alert }) =>
      4 * (name === this.#chosenName) + 2 * (alert === "firing") + Boolean(this.#find(name));
    return groups.toSorted((a, b) => worth(b) - worth(a)).slice(0, COLOURS.length);
  }

  #keep(groups) {
    const taken = groups.map(({ name }) => this.#find(name)?.colour);
    const free = COLOURS.filter((colour) => !taken.includes(colour));
    this.#kept = groups.map((group) => {
      const { name } = group;
      const kept = this.#find(name) ?? { name, colour: free.shift(), timeline: new Timeline() };
      if (!kept.timeline.current(group.timestamp_us)) {
        this.#fillIn(kept.timeline, group);
      }
      kept.timeline.addAnswer(group);
      return kept;
    });
  }

  #find(name) {
    return this.#kept.find((kept) => kept.name === name);
  }

  /** Without the history the band is only shorter, so a failure is left at that. */
  #fillIn(timeline, group) {
    const wanted = Object.entries(trackOf(group)).map((pair) => ["label", pair.join("=")]);
    get(
      queryPath(this.#id, `/history?${new URLSearchParams(wanted)}&stale=true&${recentSpan()}`),
    ).then(
      ({ answers }) => timeline.addHistory(answers),
      () => {},
    );
  }
}
