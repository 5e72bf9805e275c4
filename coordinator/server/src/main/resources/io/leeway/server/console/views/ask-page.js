// A one-off question, which is in the address, and its answer for one instant.

import { callFleet } from "../data/api.js";
import { nowUs } from "../data/clock.js";
import { groupsOf } from "../data/group-timelines.js";
import { withoutVoidValue } from "../data/language.js";
import { byId, html, show } from "../ui/dom.js";
import { empty, expression, labelWarnings } from "../ui/parts.js";
import { linkTo } from "../ui/route.js";
import { DRAW_EVERY_MS } from "./answer.js";
import { groupsTable, rankingTable } from "./breakdown.js";
import { Completions } from "./completions.js";
import { explanation, headline } from "./query-detail.js";
import { problem } from "./query-editor.js";

export class AskPage {
  #field = byId("question");
  #completions = new Completions(this.#field, byId("completions"));

  /** The `text` that was last sent, and its `reply` or its `failure` once that has come. */
  #asked = {};

  constructor() {
    this.#field.form.addEventListener("submit", (event) => {
      event.preventDefault();
      location.assign(linkTo("ask", this.#field.value));
      this.#ask(this.#field.value);
    });
  }

  draw(text) {
    if (text && text !== this.#asked.text) {
      this.#field.value = text;
      this.#ask(text);
    }
    this.#completions.draw();
    show(
      byId("asked"),
      this.#cards().map((card) => html("section.card", card)),
    );
    return [];
  }

  #ask(text) {
    const asked = { text };
    this.#asked = asked;
    callFleet("POST", "v1/ask", { query: text }).then(
      (reply) => (asked.reply = reply),
      (failure) => (asked.failure = failure),
    );
  }

  #cards() {
    const { text, reply, failure } = this.#asked;
    if (failure) {
      return [problem(text, failure)];
    } else if (reply) {
      return cardsOf(reply);
    }
    return [
      text
        ? empty("Asking the fleet", "The servers answer at the next beat or the one after.")
        : empty(
            "Ask the fleet anything",
            "A question needs no id and no bound, and may look 15 minutes back. Nothing is registered.",
          ),
    ];
  }
}

function cardsOf(reply) {
  const { question } = reply;
  const answer = withoutVoidValue(reply.answer, question);
  const hasExpired = nowUs() + DRAW_EVERY_MS * 1000 >= answer.expires_us;
  return [
    [
      html(
        "div.toolbar",
        expression(question),
        hasExpired && html("span.note", "No longer current. Ask again for a new answer."),
      ),
      headline(answer, null, ""),
      labelWarnings(reply),
      answer.reason && explanation(answer, ""),
    ],
    answer.ranking && rankingTable(answer.ranking, "", []),
    answer.groups && groupsTable(undefined, groupsOf(answer), "", []),
  ];
}
