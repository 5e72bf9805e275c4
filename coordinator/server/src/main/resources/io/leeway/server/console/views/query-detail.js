// One query: its answer, its band over time, what has happened to it, and its filters.

import { ChosenGroup } from "../data/chosen-group.js";
import { isGrouped, thresholdOf } from "../data/language.js";
import { byId, html, show } from "../ui/dom.js";
import { brief, counted, labelsText, span, timeOfDay, withUnit } from "../ui/format.js";
import { expression, labelWarnings } from "../ui/parts.js";
import { explain } from "../ui/reasons.js";
import { linkTo } from "../ui/route.js";
import { coverageOf, currentAnswer, statusOf, valueOf } from "./answer.js";
import { BandPanel } from "./band-panel.js";
import { groupsTable, rankingTable } from "./breakdown.js";
import { confirm } from "./confirmation.js";
import { Filters } from "./filters.js";
import { incidents, whoIsMissing } from "./incidents.js";

const ACT_ON = {
  all: "The whole interval. The query tolerates those missing, and it meets the bound.",
  reported: "The rest. The query tolerates those missing, and that interval meets the bound.",
  nothing:
    "Nothing. To act while servers are missing, a query needs a “tolerate” that covers them.",
};

export class QueryDetail {
  #data;
  #editor;
  #band = new BandPanel();
  #filters = new Filters();
  #group = new ChosenGroup();

  constructor(data, editor) {
    this.#data = data;
    this.#editor = editor;
  }

  /** Of a query with groups, all but the table of groups and the filters is about one of them. */
  draw(query) {
    const { catalog, watch } = this.#data;
    const unit = catalog.unitOf(query);
    const whole = watch.timeline(query.id);
    const timeline = isGrouped(query.query) ? this.#group.follow(query.id, whole) : whole;
    const answer = currentAnswer(watch, timeline);
    const estimate = answer?.status === "bounded" && timeline.estimateAfter(answer);
    const groups = currentAnswer(watch, whole)?.groups;
    const choose = (group) => this.#group.choose(query.id, group);
    show(byId("detail-head"), this.#title(query), headline(query, answer, estimate, unit));
    const shown = this.#band.draw(timeline, unit, thresholdOf(query.query));
    show(byId("detail-more"), labelWarnings(query), answer?.reason && explanation(answer, unit));
    show(byId("ranking"), answer?.ranking && rankingTable(answer.ranking, unit));
    show(byId("groups"), groups && groupsTable(groups, unit, this.#group.name, choose));
    show(byId("events"), incidents(shown, unit));
    this.#filters.draw(query);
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

function headline(query, answer, estimate, unit) {
  const fact = (name, text) => html("div", html("dt", name), html("dd", text));
  const known = answer && [
    answer.labels && fact("Group", labelsText(answer)),
    "allowed_width" in answer && fact("Allowed", `± ${brief(answer.allowed_width / 2)}`),
    "peak" in answer && fact("Known peak", brief(answer.peak, 4)),
    answer.members > 0 && fact("Coverage", coverageOf(answer)),
    fact("As of", timeOfDay(answer.timestamp_us)),
    estimate && fact("Estimate since", `about ${brief(estimate.value, 4)}`),
    answer.revision < query.revision && fact("Answers", "the previous version"),
  ];
  return html("div.headline", valueOf(answer, unit), statusOf(answer), html("dl", known));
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
      "lo" in answer &&
        answer.reason !== "catalog_unconfirmed" &&
        " The interval still holds the true value.",
    ),
    html(
      "dl",
      line("Missing", whoIsMissing(answer)),
      line("All servers", answer.reported && answer.missing > 0 && wholeInterval(answer, unit)),
      line(
        "The rest",
        answer.reported && `${withUnit(span(answer.reported), unit)}, over ${reporting}`,
      ),
      line("Act on", answer.reported && answer.missing > 0 && ACT_ON[answer.act_on ?? "nothing"]),
      line("What to do", advice),
    ),
  );
}

function wholeInterval(answer, unit) {
  return `${withUnit(span(answer), unit)}, ${answer.within_bound ? "within" : "beyond"} the bound`;
}
