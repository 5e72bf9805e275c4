// One query: its answer, its band over time, what has happened to it, and its filters.

import { queryPath } from "../data/api.js";
import { board } from "../data/board.js";
import { isRanking } from "../data/catalog.js";
import { Poll } from "../data/poll.js";
import { byId, html, show } from "../ui/dom.js";
import {
  brief,
  compareNames,
  counted,
  fixed,
  labelsText,
  span,
  timeOfDay,
  withUnit,
} from "../ui/format.js";
import { expression, labelWarnings } from "../ui/parts.js";
import { explain } from "../ui/reasons.js";
import { linkTo } from "../ui/route.js";
import { AlertPanel } from "./alert-panel.js";
import { coverageOf, currentAnswer, currentGroups, statusOf, unseenOf, valueOf } from "./answer.js";
import { drawBandPanel } from "./band-panel.js";
import { GroupsTable, rankingTable } from "./breakdown.js";
import { confirm } from "./confirmation.js";
import { Filters } from "./filters.js";
import { linkToHistory } from "./history-page.js";
import { adviceOn, incidents, whoIsMissing } from "./incidents.js";
import { QueryChart } from "./query-chart.js";

const MISSING_EVERY_MS = 1800;

/** A longer list of the missing is fetched only if the user asks to see it. */
const MOST_MISSING_FETCHED = 2000;

const ACT_ON = {
  all: "The whole interval. The query tolerates those missing, and it meets the bound.",
  reported: "The rest. The query tolerates those missing, and that interval meets the bound.",
  nothing:
    "Nothing. Either more are missing than the query tolerates, or neither interval meets the bound.",
};

/** With more missing servers than this, some list of them may be cut. */
const NAMES_SHOWN = 10;

const ACT_ON_ALERT = {
  all: (state) => `It ${state} whatever the missing servers' values are.`,
  reported: (state) => `It ${state} over those that reported.`,
};

export class QueryDetail {
  #data;
  #editor;
  #filters = new Filters();
  #missing = new Poll(MISSING_EVERY_MS);
  #groups = new GroupsTable(byId("groups"));
  #alert;
  #chart = null;
  #listsMissing = false;

  constructor(data, editor) {
    this.#data = data;
    this.#editor = editor;
    this.#alert = new AlertPanel(data);
  }

  /** If a group is named, all but the table of groups and the filters is about that one. */
  draw(query, groupName) {
    const { catalog, watch } = this.#data;
    if (this.#chart?.id !== query.id) {
      this.#chart = new QueryChart(query.id);
      this.#listsMissing = false;
      this.#groups.reset();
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
    const missing = answer?.reason && this.#missingOf(query, wholeAnswer);
    const why = answer?.reason && [
      explanation(answer, unit, missing),
      this.#allMissing(wholeAnswer, missing),
    ];
    show(byId("detail-more"), labelWarnings(query), why);
    show(byId("alert"), this.#alert.contents(query, wholeAnswer, groupName));
    show(byId("ranking"), answer?.ranking && rankingTable(answer.ranking, unit, drawn.groups));
    this.#groups.draw(query.id, groups, unit, drawn.groups);
    show(byId("events"), Number.isFinite(drawn.shown.untilUs) && incidents(drawn.shown, unit));
    this.#filters.draw(query);
  }

  #missingOf({ id }, { missing }) {
    const isWanted = missing > 1 && (missing <= MOST_MISSING_FETCHED || this.#listsMissing);
    return isWanted ? this.#missing.read(queryPath(id, "/missing"))?.sources : undefined;
  }

  /** Offers the whole query's missing servers, if there are more than an explanation names. */
  #allMissing({ missing }, sources) {
    const toggle = { type: "button", onclick: () => (this.#listsMissing = !this.#listsMissing) };
    const names = () =>
      sources
        ?.map(({ id }) => id)
        .sort(compareNames)
        .join(", ") ??
      this.#missing.problem ??
      "Loading";
    return (
      missing > NAMES_SHOWN && [
        html(
          "button.link",
          toggle,
          this.#listsMissing ? "Hide the missing" : `List all ${fixed(missing)} missing`,
        ),
        this.#listsMissing && html("p.missing-list.scrolling.note", names()),
      ]
    );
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
    const lookBack = () => location.assign(linkToHistory(query.id));
    const edit = () => this.#editor.openExisting(query);
    return html(
      "div.toolbar",
      html("div", html("h1", query.id), expression(query.query), lastChange(query)),
      html(
        "div.actions",
        html("button", { type: "button", onclick: lookBack }, "History"),
        html("button", { type: "button", onclick: pin }, "Add to board"),
        !isRanking(query) && [
          html("button", { type: "button", onclick: edit }, "Change bound"),
          html("button", { type: "button", onclick: remove }, "Delete"),
        ],
      ),
    );
  }
}

function lastChange({ changed_by: token, pending }) {
  const notes = [
    token && `Last changed by ${token}`,
    pending && "Pending: a region that is cut off may still answer by its earlier text",
  ].filter(Boolean);
  return notes.length > 0 ? html("p.note", notes.join(". ")) : undefined;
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
    unseenOf(answer) !== "" && fact("Window", unseenOf(answer)),
    fact("As of", timeOfDay(answer.timestamp_us)),
    estimate && fact("Estimate since", `about ${brief(estimate.value, 4)}`),
  ];
  return html("div.headline", valueOf(answer, unit), statusOf(answer), html("dl", known));
}

export function explanation(answer, unit, missingDetails) {
  const { title, meaning } = explain(answer.reason);
  const line = (name, text) => text && [html("dt", name), html("dd", text)];
  const reporting =
    answer.members > 0
      ? counted(answer.members - answer.missing, "server")
      : "the servers that reported at each step";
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
      line("Act on", answer.reported && answer.missing > 0 && actOn(answer)),
      line("What to do", adviceOn(answer)),
    ),
  );
}

/** An alert that is decided is to be acted on, however wide its interval. */
function actOn({ alert, alert_on: basis = "all", act_on: interval = "nothing" }) {
  const state = { firing: "fires", clear: "is clear" }[alert];
  return state ? `The alert. ${ACT_ON_ALERT[basis](state)}` : ACT_ON[interval];
}

function wholeInterval(answer, unit) {
  return `${withUnit(span(answer), unit)}, ${answer.within_bound ? "within" : "beyond"} the bound`;
}
