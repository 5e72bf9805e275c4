// One query: its answer, its band over time, what has happened to it, and its filters.

import { queryPath } from "../data/api.js";
import { board } from "../data/board.js";
import { Poll } from "../data/poll.js";
import { byId, html, show } from "../ui/dom.js";
import { brief, counted, labelsText, span, timeOfDay, withUnit } from "../ui/format.js";
import { expression, labelWarnings } from "../ui/parts.js";
import { explain } from "../ui/reasons.js";
import { linkTo } from "../ui/route.js";
import { coverageOf, currentAnswer, currentGroups, statusOf, valueOf } from "./answer.js";
import { drawBandPanel } from "./band-panel.js";
import { groupsTable, rankingTable } from "./breakdown.js";
import { confirm } from "./confirmation.js";
import { Filters } from "./filters.js";
import { adviceOn, incidents, whoIsMissing } from "./incidents.js";
import { QueryChart } from "./query-chart.js";

const MISSING_EVERY_MS = 1800;

/** A longer list of the missing is not fetched, since only the first few are named. */
const MOST_MISSING_FETCHED = 2000;

const ACT_ON = {
  all: "The whole interval. The query tolerates those missing, and it meets the bound.",
  reported: "The rest. The query tolerates those missing, and that interval meets the bound.",
  nothing:
    "Nothing. Either more are missing than the query tolerates, or neither interval meets the bound.",
};

export class QueryDetail {
  #data;
  #editor;
  #filters = new Filters();
  #missing = new Poll(MISSING_EVERY_MS);
  #chart = null;

  constructor(data, editor) {
    this.#data = data;
    this.#editor = editor;
  }

  /** If a group is named, all but the table of groups and the filters is about that one. */
  draw(query, groupName) {
    const { catalog, watch } = this.#data;
    if (this.#chart?.id !== query.id) {
      this.#chart = new QueryChart(query.id);
    }
    const unit = catalog.unitOf(query);
    const whole = watch.withHistory(query.id);
    const drawn = this.#chart.draw(query, whole, groupName);
    const wholeAnswer = currentAnswer(watch, whole);
    const groups = wholeAnswer?.groups && currentGroups(watch, whole);
    const answer = groups?.find(({ name }) => name === groupName) ?? wholeAnswer;
    const estimate =
      answer?.status === "bounded" && !answer.groups && drawn.timeline.estimateAfter(answer);
    const choice = groupName && groupChoice(query.id, groupName, answer);
    show(byId("detail-head"), this.#title(query), choice, headline(answer, estimate, unit));
    drawBandPanel(drawn, unit);
    const why = answer?.reason && explanation(answer, unit, this.#missingOf(query, wholeAnswer));
    show(byId("detail-more"), labelWarnings(query), why);
    show(byId("ranking"), answer?.ranking && rankingTable(answer.ranking, unit, drawn.groups));
    show(byId("groups"), groups && groupsTable(query.id, groups, unit, drawn.groups));
    show(byId("events"), incidents(drawn.shown, unit));
    this.#filters.draw(query);
  }

  #missingOf({ id }, { missing }) {
    const isWanted = missing > 1 && missing <= MOST_MISSING_FETCHED;
    return isWanted ? this.#missing.read(queryPath(id, "/missing"))?.sources : undefined;
  }

  #title(query) {
    const remove = () =>
      confirm(
        `Delete ${query.id}?`,
        "Clients that watch it will get no more answers.",
        "Delete",
        () => this.#data.catalog.delete(query),
        () => location.assign(linkTo("queries")),
      );
    const pin = () => location.assign(board.linkWith(query.id));
    const edit = () => this.#editor.openExisting(query);
    return html(
      "div.toolbar",
      html("div", html("h1", query.id), expression(query.query), lastChange(query)),
      html(
        "div.actions",
        html("button", { type: "button", onclick: pin }, "Add to board"),
        html("button", { type: "button", onclick: edit }, "Change bound"),
        html("button", { type: "button", onclick: remove }, "Delete"),
      ),
    );
  }
}

function lastChange({ changed_by: token }) {
  return token && html("p.note", `Last changed by ${token}`);
}

function groupChoice(id, name, answer) {
  return answer && !answer.labels
    ? html("p.note", `The answer has no group ${name}, so this is the whole query.`)
    : html("p.note", html("a", { href: linkTo("queries", id) }, "← All groups"));
}

export function headline(answer, estimate, unit) {
  const fact = (name, text) => html("div", html("dt", name), html("dd", text));
  const known = answer && [
    answer.labels && fact("Group", labelsText(answer)),
    answer.ranking && "lo" in answer && fact("Cut-off", withUnit(span(answer), unit)),
    "allowed_width" in answer && fact("Allowed", `± ${brief(answer.allowed_width / 2)}`),
    "peak" in answer && fact("Known peak", brief(answer.peak, 4)),
    answer.bucket && fact("Bucket", withUnit(span(answer.bucket), unit)),
    answer.members > 0 && fact("Coverage", coverageOf(answer)),
    fact("As of", timeOfDay(answer.timestamp_us)),
    estimate && fact("Estimate since", `about ${brief(estimate.value, 4)}`),
  ];
  return html("div.headline", valueOf(answer, unit), statusOf(answer), html("dl", known));
}

export function explanation(answer, unit, missingDetails) {
  const { title, meaning } = explain(answer.reason);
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
      "dl.facts",
      line("Missing", whoIsMissing(answer, missingDetails)),
      line("All servers", answer.reported && answer.missing > 0 && wholeInterval(answer, unit)),
      line(
        "The rest",
        answer.reported && `${withUnit(span(answer.reported), unit)}, over ${reporting}`,
      ),
      line("Act on", answer.reported && answer.missing > 0 && ACT_ON[answer.act_on ?? "nothing"]),
      line("What to do", adviceOn(answer)),
    ),
  );
}

function wholeInterval(answer, unit) {
  return `${withUnit(span(answer), unit)}, ${answer.within_bound ? "within" : "beyond"} the bound`;
}
