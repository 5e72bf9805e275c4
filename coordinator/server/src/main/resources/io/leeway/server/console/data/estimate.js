// What the query that is being typed would cost, asked whenever the typing pauses.

import { call } from "./api.js";

const PAUSE_MS = 500;

/** The wait before asking again, while no server has been measured. */
const RETRY_MS = 3000;

export class Estimate {
  /** At most one of these is set, and it is about the text as it stands. */
  explanation = null;
  failure = null;

  #text = "";
  #pause;

  follow(text) {
    if (text !== this.#text) {
      this.#text = text;
      this.explanation = this.failure = null;
      clearTimeout(this.#pause);
      if (text.trim() !== "") {
        this.#pause = setTimeout(() => this.#ask(text), PAUSE_MS);
      }
    }
  }

  async #ask(query) {
    const outcome = await call("POST", "v1/explain", { query }).then(
      (explanation) => ({ explanation }),
      (failure) => ({ failure }),
    );
    if (query === this.#text) {
      Object.assign(this, { explanation: null, failure: null }, outcome);
      if (this.explanation?.members > 0 && this.explanation.measured === 0) {
        clearTimeout(this.#pause);
        this.#pause = setTimeout(() => this.#ask(query), RETRY_MS);
      }
    }
  }
}
