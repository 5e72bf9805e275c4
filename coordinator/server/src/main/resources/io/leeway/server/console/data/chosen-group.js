// The timeline of one group of a query with "by". There can be a thousand, so only one is kept.

import { labelsText } from "../ui/format.js";
import { get, queryPath } from "./api.js";
import { Timeline } from "./timeline.js";

export class ChosenGroup {
  #id = null;
  #name = null;
  #timeline = new Timeline();

  get name() {
    return this.#name;
  }

  choose(id, group) {
    this.#id = id;
    this.#name = labelsText(group);
    this.#timeline = new Timeline();
  }

  /**
   * Catches up with the whole query's timeline, and returns the group's. The first group stands in
   * if none was chosen or the chosen one has gone.
   */
  follow(id, whole) {
    const { groups = [], revision, timestamp_us, expires_us } = whole.latest ?? {};
    let group = id === this.#id && groups.find((one) => labelsText(one) === this.#name);
    if (!group && groups.length > 0) {
      group = groups[0];
      this.choose(id, group);
    }
    if (group) {
      if (!this.#timeline.current(timestamp_us)) {
        fillIn(this.#timeline, id, group);
      }
      this.#timeline.addAnswer({ ...group, revision, timestamp_us, expires_us });
      const isOfGroup = (event) => labelsText(event) === this.#name;
      this.#timeline.spikes = whole.spikes.filter(isOfGroup);
      this.#timeline.estimates = whole.estimates.filter(isOfGroup);
    }
    return id === this.#id ? this.#timeline : whole;
  }
}

/** Without the history the band is only shorter, so a failure is left at that. */
function fillIn(timeline, id, { labels }) {
  const wanted = Object.entries(labels).map((pair) => ["label", pair.join("=")]);
  get(queryPath(id, `/history?${new URLSearchParams(wanted)}&stale=true`)).then(
    ({ answers }) => timeline.addHistory(answers),
    () => {},
  );
}
