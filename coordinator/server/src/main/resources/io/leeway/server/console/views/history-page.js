// Up to 35 days of one query's answers, and the transitions of that query or of all.
// The address is #/history/SPAN/END/ID/GROUP, where the end is "now" or is in Unix seconds.

import { bandChart, groupsChart } from "../charts/band.js";
import { pointerIn } from "../charts/chart.js";
import { nowUs } from "../data/clock.js";
import { COLOURS, groupsOf, trackOf } from "../data/group-timelines.js";
import { thresholdOf, withoutVoidValue } from "../data/language.js";
import { MOST_TRANSITIONS, Past } from "../data/past.js";
import { byId, html, show } from "../ui/dom.js";
import { counted, dateAndTime, duration, fixed, labelsText, span, withUnit } from "../ui/format.js";
import { badge, choice, empty, expression, legend, swatch, table } from "../ui/parts.js";
import { explain } from "../ui/reasons.js";
import { linkTo } from "../ui/route.js";
import { statusOf } from "./answer.js";
import { answerAt } from "./band-panel.js";
import { whoIsMissing } from "./incidents.js";

const MINUTES = { "10m": 10, "1h": 60, "6h": 360, "24h": 1440, "7d": 10_080, "35d": 50_400 };
const USUAL_SPAN = "1h";
const CLOSE_SPAN = "10m";

/** A span that ends now is read again when it has moved on by one such part, or by 5 s. */
const PARTS_PER_REFRESH = 200;
const LEAST_REFRESH_US = 5e6;

const GROUPS_NAMED = 3;
const SUGGESTIONS = 20;

const KEYS = {
  bounded: "Bounded",
  widened: "Widened",
  reported: "Those that reported, or the usable part",
  unavailable: "Unavailable",
  gap: "No record",
};

export function linkToHistory(id) {
  return address({ length: USUAL_SPAN, end: "now", id });
}

export class HistoryPage {
  #data;
  #field = byId("history-id");
  #route = {};
  #past = null;

  constructor(data) {
    this.#data = data;
    this.#field.form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#past = null;
      location.assign(address({ ...this.#route, id: this.#field.value.trim(), group: undefined }));
    });
  }

  draw(length, end, id, group) {
    const route = {
      length: Object.hasOwn(MINUTES, length) ? length : USUAL_SPAN,
      end: /^\d{1,11}$/.test(end) ? end : "now",
      id,
      group,
    };
    if (id !== this.#route.id) {
      this.#field.value = id ?? "";
    }
    if (!Number.isFinite(nowUs())) {
      this.#route = route;
      this.#past = null;
      return [];
    }
    const past = this.#pastOf(route);
    const query = id && this.#data.catalog.query(id);
    const found = past.transitions(id);
    show(byId("history-suggestions"), this.#suggestions());
    show(byId("history-tools"), tools(route, past));
    byId("history-answers").hidden = !query;
    if (query) {
      this.#drawAnswers(query, route, past, found);
    }
    show(byId("history-doubts"), doubts(past), id && this.#isGone(id) && noSuchQuery(id));
    show(
      byId("history-transitions"),
      found
        ? transitions(found, route, (id) => this.#isGone(id))
        : html("p.note", past.problem ? "" : "Loading"),
    );
    return query ? [id] : [];
  }

  #pastOf(route) {
    const lengthUs = MINUTES[route.length] * 60e6;
    const untilUs = route.end === "now" ? nowUs() : Math.min(route.end * 1e6, nowUs());
    const isSame =
      this.#past && ["length", "end", "id"].every((part) => route[part] === this.#route[part]);
    const refreshUs = Math.max(lengthUs / PARTS_PER_REFRESH, LEAST_REFRESH_US);
    if (!isSame || this.#past.awaitsRetry || Math.abs(untilUs - this.#past.untilUs) > refreshUs) {
      this.#past = new Past(Math.max(0, untilUs - lengthUs), untilUs, isSame ? this.#past : null);
    }
    this.#route = route;
    return this.#past;
  }

  #isGone(id) {
    const { catalog } = this.#data;
    return catalog.queries !== null && !catalog.query(id);
  }

  #suggestions() {
    const begun = this.#field.value;
    return (this.#data.catalog.queries ?? [])
      .filter(({ id }) => id.startsWith(begun))
      .slice(0, SUGGESTIONS)
      .map(({ id }) => html("option", { value: id }));
  }

  #drawAnswers(query, route, past, found) {
    const unit = this.#data.catalog.unitOf(query);
    const chosen = route.group && Object.fromEntries(new URLSearchParams(route.group));
    const stretchesOf = (labels) =>
      past
        .timeline(query.id, labels)
        ?.stretches(past.fromUs, past.untilUs)
        .map((one) => ({
          ...one,
          answers: one.answers.map((answer) => withoutVoidValue(answer, query.query)),
        }));
    const stretches = stretchesOf(chosen || {});
    const shown = {
      fromUs: past.fromUs,
      untilUs: past.untilUs,
      stretches,
      spikes: [],
      estimates: [],
    };
    const groups = (chosen ? [] : this.#groupsToDraw(query.id, found)).map((labels, index) => ({
      labels,
      colour: COLOURS[index],
      stretches: stretchesOf(labels) ?? [],
    }));
    const threshold = thresholdOf(query.query);
    const chart =
      stretches &&
      (groups.length > 0 ? groupsChart(shown, groups, threshold) : bandChart(shown, threshold));
    const pointedAt = stretches && answerAt(shown, pointerIn(byId("history-band"))?.x);
    const hasEarlier = stretches?.some((one) =>
      one.answers.some((it) => it.revision !== query.revision),
    );
    show(
      byId("history-head"),
      html("h1", html("a", { href: linkTo("queries", query.id) }, query.id)),
      expression(query.query),
      hasEarlier &&
        html(
          "p.note",
          "Some of these answers are to an earlier revision, which may have asked something else.",
        ),
      this.#data.watch.timeline(query.id).latest?.window &&
        html(
          "p.note",
          "These answers may have seen only part of their window. The history does not keep how much.",
        ),
      chosen &&
        html(
          "p.note",
          labelsText({ labels: chosen }),
          " · ",
          link({ ...route, group: undefined }, "All groups"),
        ),
    );
    show(byId("history-band"), chart);
    show(
      byId("history-foot"),
      groups.length > 0
        ? groupLegend(groups, route)
        : pointedAt
          ? readout(pointedAt, unit)
          : legend(KEYS),
      html(
        "p.note",
        past.resolution === "beat" ? "" : `The least and most of each ${past.resolution}`,
      ),
    );
  }

  /** Those that were in trouble come first, and then the largest of the present ones. */
  #groupsToDraw(id, found) {
    const troubled = found?.transitions.flatMap(({ groups = [] }) => groups) ?? [];
    const firing = troubled.filter(({ alert }) => alert === "firing");
    const present = groupsOf(this.#data.watch.timeline(id).latest);
    const byName = new Map(
      [...firing, ...troubled, ...present].map((one) => [labelsText(one), trackOf(one)]),
    );
    return [...byName.values()]
      .slice(0, COLOURS.length)
      .sort((a, b) => groupText(a).localeCompare(groupText(b)));
  }
}

function address({ length, end, id, group }) {
  return linkTo("history", length, String(end), id, id && group);
}

function link(route, ...content) {
  return html("a", { href: address(route) }, ...content);
}

function groupText(labels) {
  return String(new URLSearchParams(trackOf({ labels })));
}

function tools(route, { fromUs, untilUs }) {
  const go = (change) => location.assign(address({ ...route, ...change }));
  const endAt = (timeUs) => (timeUs >= nowUs() ? "now" : Math.max(1, Math.round(timeUs / 1e6)));
  const halfUs = (untilUs - fromUs) / 2;
  const isNow = route.end === "now";
  const button = (label, end, disabled) =>
    html("button", { type: "button", disabled, onclick: () => go({ end }) }, label);
  return [
    html("p.note", `${dateAndTime(fromUs)} to ${dateAndTime(untilUs)}`),
    choice(
      Object.keys(MINUTES).map((length) => [length, length]),
      route.length,
      (length) => go({ length }),
    ),
    button("Earlier", endAt(untilUs - halfUs), false),
    button("Later", endAt(untilUs + halfUs), isNow),
    button("Now", "now", isNow),
  ];
}

function doubts({ problem, unanswered }) {
  const lacking = `Some history may be lacking, since these coordinators did not give all of theirs: ${[...unanswered].join(", ")}.`;
  return [
    problem && html("p.warning.unavailable", `Some history could not be read: ${problem}`),
    unanswered.size > 0 && html("p.warning.widened", lacking),
  ];
}

function noSuchQuery(id) {
  return html("p.warning.widened", `No query is named ${id}. It is misspelt, or has been deleted.`);
}

function groupLegend(groups, route) {
  const item = ({ labels, colour }) =>
    html(
      "li",
      swatch(colour),
      link({ ...route, group: groupText(labels) }, labelsText({ labels })),
    );
  return html("ul.legend", groups.map(item));
}

function readout(point, unit) {
  const { summary, reason, missing } = point;
  return html(
    "p.readout",
    html("strong", dateAndTime(point.timestamp_us)),
    summary?.mixed ? badge("widened", "mixed") : statusOf(point),
    "lo" in point && html("span", withUnit(span(point), unit)),
    summary &&
      html(
        "span",
        `${fixed(summary.usable_answers)} of ${counted(summary.answers, "answer")} usable`,
      ),
    missing > 0 && html("span", `${summary ? "up to " : ""}${fixed(missing)} missing`),
    reason && html("span", explain(reason).title),
  );
}

function transitions({ transitions: all, gaps, cut }, route, isGone) {
  const around = (timeUs, id) => {
    const end = Math.round(timeUs / 1e6 + (MINUTES[CLOSE_SPAN] * 60) / 2);
    return link({ length: CLOSE_SPAN, end, id }, dateAndTime(timeUs));
  };
  const revisions = new Map();
  const ofTransition = (one) => {
    const isEdited = (revisions.get(one.query) ?? one.revision) !== one.revision;
    revisions.set(one.query, one.revision);
    const cells = [
      around(one.timestamp_us, one.query),
      [
        link({ ...route, id: one.query, group: undefined }, one.query),
        isGone(one.query) && html("p.note", "since deleted"),
      ],
      statusOf(one),
      [isEdited && html("p", `Changed to revision ${one.revision}`), why(one)],
      [
        whoIsMissing(one),
        one.missing_zones && html("p.note", `in ${one.missing_zones.join(", ")}`),
      ],
      one.coordinator,
    ];
    return { timeUs: one.timestamp_us, cells };
  };
  const ofGap = ({ from_us: fromUs, until_us: untilUs }) => {
    const length = `For ${duration(untilUs - fromUs)}, until ${dateAndTime(untilUs)}`;
    const subject = route.id ?? "all queries";
    const cells = [around(fromUs, route.id), subject, badge("quiet", "no record"), length, "", ""];
    return { timeUs: fromUs, cells };
  };
  const rows = [...all.map(ofTransition), ...gaps.map(ofGap)]
    .sort((a, b) => a.timeUs - b.timeUs)
    .map(({ cells }) => cells);
  return [
    html("h2", route.group ? "Transitions of the whole query, in all its groups" : "Transitions"),
    rows.length > 0
      ? table(["Time", "Query", "State", "Why", "Missing", "Seen by"], rows.reverse())
      : empty("None in this span", "A transition is a change of status, reason or verdict."),
    all.length > 0 &&
      html(
        "p.note",
        "Each is what one coordinator saw. One that was cut off or had just started may have had trouble that the others did not.",
      ),
    cut &&
      html(
        "p.note",
        `Up to ${MOST_TRANSITIONS} of the latest are listed. Choose a query or a shorter span.`,
      ),
  ];
}

function why({ reason, groups = [], group_count: count = 0, skipped }) {
  const state = ({ alert, status }) => (alert && alert !== "clear" ? alert : status);
  const named = groups
    .slice(0, GROUPS_NAMED)
    .map((group) => `${labelsText(group)} (${state(group)})`);
  const others = count > named.length ? `; and ${fixed(count - named.length)} more` : "";
  return [
    reason && explain(reason).title,
    count > 0 && html("p.note", named.join("; ") + others),
    skipped &&
      html("p.note", `After ${counted(skipped, "change that was", "changes that were")} not kept`),
  ];
}
