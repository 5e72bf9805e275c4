// What the coordinators have kept of one span of time. Each thing is fetched when it is first read.

import { callFleet, describe, queryPath } from "./api.js";
import { elapsedMs, moment } from "./clock.js";
import { MOST_POINTS, Timeline } from "./timeline.js";

const MINUTE_US = 60e6;
const HOUR_US = 60 * MINUTE_US;

const RESOLUTIONS = ["beat", "minute", "hour"];
const RETRY_MS = 3000;

export const MOST_TRANSITIONS = 200;

export class Past {
  /** Why some request failed, or null. */
  problem = null;

  /** The coordinators that did not give all of their history. */
  unanswered = new Set();

  #replies = new Map();
  #earlier;
  #failedAt = null;

  /** The place in `RESOLUTIONS` of the finest at which no reply has been cut. */
  #finestWhole;

  /** While a reply is on its way, that of an `earlier` look at nearly the same span stands in. */
  constructor(fromUs, untilUs, earlier) {
    this.fromUs = Math.floor(fromUs);
    this.untilUs = Math.floor(untilUs);
    this.#earlier = earlier?.#replies;
    this.#finestWhole = earlier?.#finestWhole ?? 0;
  }

  /** Whether something failed long enough ago to be tried again. */
  get awaitsRetry() {
    return this.#failedAt !== null && elapsedMs(this.#failedAt) > RETRY_MS;
  }

  /** A chart has no room for more than a few thousand points. */
  get resolution() {
    const lengthUs = this.untilUs - this.fromUs;
    const suited = [HOUR_US, 24 * HOUR_US, Infinity].findIndex((mostUs) => lengthUs <= mostUs);
    return RESOLUTIONS[Math.max(suited, this.#finestWhole)];
  }

  /** The reply about one query, or about all if there is no id. Undefined until it has come. */
  transitions(id) {
    const wanted = [["limit", MOST_TRANSITIONS], ...(id ? [["query", id]] : [])];
    return this.#read("v1/transitions", wanted, (reply) => reply);
  }

  /** The timeline of a query, or of its group with these labels. Undefined until it has come. */
  timeline(id, labels = {}) {
    const coarser = RESOLUTIONS.indexOf(this.resolution) + 1;
    const wanted = [
      ["resolution", this.resolution],
      ["limit", MOST_POINTS],
      ["stale", true],
      ...Object.entries(labels).map((pair) => ["label", pair.join("=")]),
    ];
    return this.#read(queryPath(id, "/history"), wanted, ({ answers }) => {
      // The start of a reply that is cut would be drawn as a time with no record.
      if (answers.length >= MOST_POINTS && coarser < RESOLUTIONS.length) {
        this.#finestWhole = Math.max(this.#finestWhole, coarser);
      }
      return Object.assign(new Timeline(), { answers: answers.map(drawable) });
    });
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
          this.#failedAt ??= moment();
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
