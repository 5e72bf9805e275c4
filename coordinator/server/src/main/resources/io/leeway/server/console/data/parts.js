// A list of more servers than one answer can have, which is asked for in parts.

import { callFleet } from "./api.js";

/** Questions share their room with dashboards. */
const AT_ONCE = 6;

export class Parts {
  #answers = [];
  #questions;
  #failures = 0;
  #whole = null;

  /** Asks the questions, for as long as `isWanted` says so. */
  constructor(questions, isWanted) {
    this.#questions = questions;
    const waiting = [...questions];
    const askInTurn = async () => {
      while (waiting.length > 0 && isWanted()) {
        await callFleet("POST", "v1/ask", { query: waiting.shift() }).then(
          ({ answer }) => this.#answers.push(answer),
          () => this.#failures++,
        );
        this.#whole = null;
      }
    };
    Array.from({ length: AT_ONCE }, askInTurn);
  }

  get progress() {
    return {
      asked: this.#questions.length,
      answered: this.#answers.length,
      failed: this.#failures,
    };
  }

  /** The parts so far as one answer, which is as old and as doubtful as the worst. Null at first. */
  get answer() {
    return this.#answers.length === 0 ? null : (this.#whole ??= this.#join());
  }

  #join() {
    const all = this.#answers;
    const sum = (name) => all.reduce((total, part) => total + (part[name] ?? 0), 0);
    const least = (name) => Math.min(...all.map((part) => part[name]));
    const doubtful = all.find((part) => part.reason && !isKnownToBeEmpty(part));
    const lacksParts = all.length < this.#questions.length;
    return {
      status: doubtful || lacksParts ? "widened" : "bounded",
      reason: doubtful?.reason,
      timestamp_us: least("timestamp_us"),
      expires_us: least("expires_us"),
      members: sum("members"),
      missing: sum("missing"),
      missing_sources: all.flatMap((part) => part.missing_sources ?? []),
      groups: all.flatMap((part) => part.groups ?? []),
      groups_cut: lacksParts || all.some((part) => part.groups_cut),
    };
  }
}

function isKnownToBeEmpty({ reason, missing }) {
  return !missing && (reason === "no_series" || reason === "no_members");
}
