// What the coordinators have kept of one span of time. Each thing is fetched when it is first read.

import { callFleet, describe, queryPath } from "./api.js";
import { Timeline } from "./timeline.js";

const MINUTE_US = 60e6;
const HOUR_US = 60 * MINUTE_US;

export const MOST_TRANSITIONS = 200;

export class Past {
  /** Why some request failed, or null. */
  problem = null;

  /** The coordinators that did not give all of their history. */
  unanswered = new Set();

  #replies = new Map();
  #earlier;

  /** While a reply is on its way, that of an `earlier` look at nearly the same span stands in. */
  constructor(fromUs, untilUs, earlier) {
    this.fromUs = Math.floor(fromUs);
    this.untilUs = Math.floor(untilUs);
    this.#earlier = earlier?.#replies;
  }

  /** A chart has no room for more than a few thousand points. */
  get resolution() {
    const lengthUs = this.untilUs - this.fromUs;
    if (lengthUs <= HOUR_US) {
      return "beat";
    }
    return lengthUs <= 24 * HOUR_US ? "minute" : "hour";
  }

  /** The reply about one query, or about all if there is no id. Undefined until it has come. */
  transitions(id) {
    const wanted = [["limit", MOST_TRANSITIONS], ...(id ? [["query", id]] : [])];
    return this.#read("v1/transitions", wanted, (reply) => reply);
  }

  /** The timeline of a query, or of its group with these labels. Undefined until it has come. */
  timeline(id, labels = {}) {
    const wanted = [
      ["resolution", this.resolution],
      ["limit", 10_000],
      ["stale", true],
      ...Object.entries(labels).map((pair) => ["label", pair.join("=")]),
    ];
    return this.#read(queryPath(id, "/history"), wanted, ({ answers }) =>
      Object.assign(new Timeline(), { answers: answers.map(drawable) }),
    );
  }

  #read(path, wanted, convert) {
    const key = `${path}?${new URLSearchParams(wanted)}`;
    if (!this.#replies.has(key)) {
      this.#replies.set(key, this.#earlier?.get(key));
      callFleet("GET", `${key}&from_us=${this.fromUs}&until_us=${this.untilUs}`).then(
        (reply) => {
          reply.unanswered.forEach((id) => this.unanswered.add(id));
          this.#replies.set(key, convert(reply));
        },
        (failure) => {
          this.#replies.set(key, undefined);
          this.problem = describe(failure);
        },
      );
    }
    return this.#replies.get(key);
  }
}

/** Of answers that kept changing, the usable ones are drawn as those that reported would be. */
function drawable(point) {
  const { mixed, usable, usable_answers: usableAnswers, answers } = point.summary ?? {};
  return mixed && 2 * usableAnswers >= answers
    ? { ...point, act_on: "reported", within_bound: false, reported: usable }
    : point;
}
