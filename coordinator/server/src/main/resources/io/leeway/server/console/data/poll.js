// A reply that is kept up to date for as long as something on the screen reads it.

import { describe, get } from "./api.js";
import { elapsedMs, moment } from "./clock.js";

/** A reply is dropped after this many intervals, whether the next is slow or was not asked for. */
const INTERVALS_KEPT = 3;

export class Poll {
  /** Why the last request failed, or null. */
  problem = null;

  #everyMs;
  #path = null;
  #reply = null;
  #askedAt = null;
  #repliedAt = null;
  #waiting = false;

  constructor(everyMs) {
    this.#everyMs = everyMs;
  }

  /** The last reply from this path, or null if there is no recent one or the last request failed. */
  read(path) {
    if (this.#repliedAt && elapsedMs(this.#repliedAt) > INTERVALS_KEPT * this.#everyMs) {
      this.#reply = null;
    }
    if (path !== this.#path) {
      this.#path = path;
      this.#reply = this.#askedAt = this.problem = null;
    }
    if (!this.#waiting && (!this.#askedAt || elapsedMs(this.#askedAt) >= this.#everyMs)) {
      this.#ask(path);
    }
    return this.#reply;
  }

  async #ask(path) {
    this.#waiting = true;
    this.#askedAt = moment();
    const [reply, problem] = await get(path).then(
      (json) => [json, null],
      (failure) => [null, describe(failure)],
    );
    this.#waiting = false;
    if (path === this.#path) {
      this.#reply = reply;
      this.#repliedAt = moment();
      this.problem = problem;
    }
  }
}
