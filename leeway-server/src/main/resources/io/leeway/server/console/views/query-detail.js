// One query: its answer, its band over time, what has happened to it, and its filters.

import { bandChart, recent } from "../charts/band.js";
import { Frame } from "../charts/frame.js";
import { nowUs } from "../data/clock.js";
import { byId, html, show } from "../ui/dom.js";
import { brief, counted, fixed, span, timeOfDay, withUnit } from "../ui/format.js";
import { choice, expression, legend } from "../ui/parts.js";
import { explain } from "../ui/reasons.js";
import { linkTo } from "../ui/route.js";
import { currentAnswer, statusOf, valueOf } from "./answer.js";
import { confirm } from "./confirmation.js";
import { Filters } from "./filters.js";
import { incidents, whoIsMissing } from "./incidents.js";

const WINDOWS = [
  [120e6, "2 min"],
  [300e6, "5 min"],
  [900e6, "15 min"],
];
const KEYS = {
  bounded: "Bounded",
  widened: "Widened",
  unavailable: "Unavailable",
  gap: "No answer",
  spike: "Spike",
};

export class QueryDetail {
  #data;
  #editor;
  #filters = new Filters();
  #windowUs = WINDOWS[0][0];
  #pointerX = null;

  constructor(data, editor) {
    this.#data = data;
    this.#editor = editor;
    const band = byId("band");
    band.addEventListener("pointerleave", () => (this.#pointerX = null));
    band.addEventListener("pointermove", (event) => {
      this.#pointerX = event.clientX - band.getBoundingClientRect().left;
    });
  }

  draw(query) {
    const { catalog, watch } = this.#data;
    const unit = catalog.unitOf(query);
    const answer = currentAnswer(watch, query);
    const shown = recent(watch.timeline(query.id), this.#windowUs, nowUs());
    const frame = new Frame(byId("band"));
    const pointedAt = this.#pointedAt(frame, shown);
    show(byId("detail-head"), this.#title(query), headline(query, answer, unit));
    show(
      byId("band"),
      watch.timeline(query.id).answers.length > 0 && bandChart(frame, shown, pointedAt),
    );
    show(
      byId("band-foot"),
      pointedAt ? readout(pointedAt, unit) : legend(KEYS),
      choice(WINDOWS, this.#windowUs, (windowUs) => (this.#windowUs = windowUs)),
    );
    show(byId("detail-more"), answer?.reason && explanation(answer, unit));
    show(byId("events"), incidents(shown, unit));
    this.#filters.draw(query);
  }

  #pointedAt(frame, { fromUs, untilUs, stretches }) {
    if (this.#pointerX === null) {
      return null;
    }
    const timeUs = fromUs + (frame.plotX(this.#pointerX) / frame.width) * (untilUs - fromUs);
    const stretch = stretches.find((one) => one.fromUs <= timeUs && timeUs < one.untilUs);
    return stretch?.answers.findLast((answer) => answer.timestamp_us <= timeUs);
  }

  #title(query) {
    const remove = () =>
      confirm(
        `Delete ${query.id}?`,
        "Clients that watch it will get no more answers.",
        "Delete",
        () => this.#data.catalog.delete(query.id).then(() => location.assign(linkTo("queries"))),
      );
    const edit = () => this.#editor.openExisting(query);
    return html(
      "div.toolbar",
      html("div", html("h1", query.id), expression(query.query)),
      html(
        "div.actions",
        html("button", { type: "button", onclick: edit }, "Change bound"),
        html("button", { type: "button", onclick: remove }, "Delete"),
      ),
    );
  }
}

function headline(query, answer, unit) {
  const fact = (name, text) => html("div", html("dt", name), html("dd", text));
  const known = answer && [
    "allowed_width" in answer && fact("Allowed", `± ${brief(answer.allowed_width / 2)}`),
    "peak" in answer && fact("Peak", brief(answer.peak, 4)),
    fact("Servers", `${fixed(answer.members - answer.missing)} of ${fixed(answer.members)}`),
    fact("As of", timeOfDay(answer.timestamp_us)),
    answer.revision < query.revision && fact("Answers", "the previous version"),
  ];
  return html("div.headline", valueOf(answer, unit), statusOf(answer), html("dl", known));
}

function readout(answer, unit) {
  return html(
    "p.readout",
    html("strong", timeOfDay(answer.timestamp_us)),
    statusOf(answer),
    "lo" in answer && html("span", withUnit(span(answer), unit)),
    answer.reason && html("span", explain(answer.reason).title),
  );
}

function explanation(answer, unit) {
  const { title, meaning, advice } = explain(answer.reason);
  const line = (name, text) => text && [html("dt", name), html("dd", text)];
  const reporting = counted(answer.members - answer.missing, "server");
  return html(
    `div.explanation.${answer.status}`,
    html(
      "p",
      html("strong", `${title}. `),
      meaning,
      "lo" in answer && " The interval still holds the true value.",
    ),
    html(
      "dl",
      line("Missing", whoIsMissing(answer)),
      line(
        "The rest",
        answer.reported && `${withUnit(span(answer.reported), unit)}, over ${reporting}`,
      ),
      line("What to do", advice),
    ),
  );
}
