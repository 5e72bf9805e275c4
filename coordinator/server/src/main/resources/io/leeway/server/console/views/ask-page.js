// A one-off question, which is in the address, and its answer for one instant.

import { callFleet } from "../data/api.js";
import { nowUs } from "../data/clock.js";
import { groupsOf } from "../data/group-timelines.js";
import { withoutVoidValue } from "../data/language.js";
import { Parts } from "../data/parts.js";
import { byId, html, show } from "../ui/dom.js";
import { empty, expression, labelWarnings } from "../ui/parts.js";
import { currentRoute, linkTo } from "../ui/route.js";
import { DRAW_EVERY_MS } from "./answer.js";
import { GroupsTable, rankingTable } from "./breakdown.js";
import { Completions } from "./completions.js";
import { explanation, headline } from "./query-detail.js";
import { problem } from "./query-editor.js";

const UNRECORDED =
  "An agent remembers 15 minutes, but not from before it started, and the library may have no record of a declared gauge unless a query with a window or an offset names it.";

export class AskPage {
  #field = byId("question");
  #groups = new GroupsTable(byId("asked-groups"));
  #completions;

  /** The `text` that was last sent, and its `reply` or its `failure` once that has come, with any `parts`. */
  #asked = {};

  constructor({ catalog }) {
    this.#completions = new Completions(this.#field, byId("completions"), catalog);
    this.#field.form.addEventListener("submit", (event) => {
      event.preventDefault();
      location.assign(linkTo("ask", this.#field.value));
      this.#ask(this.#field.value);
    });
    window.addEventListener("hashchange", () => {
      this.#asked.isLeft ||= currentRoute().page !== "ask";
    });
  }

  /** A link that is followed again asks again. */
  draw(text) {
    if (text && (text !== this.#asked.text || this.#asked.isLeft)) {
      this.#field.value = text;
      this.#ask(text);
    }
    this.#completions.draw();
    show(
      byId("asked-cards"),
      this.#cards().map((card) => html("section.card", card)),
    );
    const answer = this.#asked.reply && answerOf(this.#asked);
    this.#groups.draw(undefined, answer?.groups && groupsOf(answer), "", []);
    return [];
  }

  #ask(text) {
    const asked = { text };
    this.#asked = asked;
    this.#groups.reset();
    callFleet("POST", "v1/ask", { query: text }).then(
      (reply) => {
        asked.reply = reply;
        asked.parts = reply.parts && new Parts(reply.parts, () => this.#asked === asked);
      },
      (failure) => (asked.failure = failure),
    );
  }

  #cards() {
    const { text, reply, failure } = this.#asked;
    if (failure) {
      return [problem(text, failure)];
    } else if (reply) {
      return cardsOf(this.#asked);
    }
    return [
      text
        ? empty("Asking the fleet", "The servers answer at the next beat or the one after.")
        : empty(
            "Ask the fleet anything",
            `A question needs no id and no bound, and nothing is registered. ${UNRECORDED}`,
          ),
    ];
  }
}

function answerOf({ reply, parts }) {
  return parts?.answer ?? withoutVoidValue(reply.answer, reply.question);
}

function partsNote({ asked, answered, failed }) {
  return html(
    answered < asked ? "p.warning.widened" : "p.note",
    `One answer cannot list so many servers, so they are asked in ${asked} parts, at different times. `,
    `Answered: ${answered} of ${asked}.`,
    failed > 0 && ` Failed: ${failed}. Ask again for those.`,
  );
}

/** Waiting does not help a question, since nothing is recorded for one that is no longer asked. */
function unrecordedNote({ reason, missing_reasons: parts = [] }) {
  return (
    [{ reason }, ...parts].some((part) => part.reason === "warming_up") &&
    html(
      "p.warning.widened",
      `Some servers are warming up, and may have no record from so long ago. ${UNRECORDED} To have them begin, register it as a query, and wait for that long.`,
    )
  );
}

function cardsOf(asked) {
  const { reply, parts } = asked;
  const { question } = reply;
  const answer = answerOf(asked);
  const hasExpired = nowUs() + DRAW_EVERY_MS * 1000 >= answer.expires_us;
  return [
    [
      html(
        "div.toolbar",
        expression(question),
        hasExpired && html("span.note", "No longer current. Ask again for a new answer."),
      ),
      headline(answer, null, ""),
      parts && partsNote(parts.progress),
      labelWarnings(reply),
      answer.reason && explanation(answer, ""),
      unrecordedNote(answer),
    ],
    answer.ranking && rankingTable(answer.ranking, "", []),
  ];
}
