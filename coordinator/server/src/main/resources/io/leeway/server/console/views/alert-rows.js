// Groups of alerts that are firing or unknown, as the list of alerts and an alert's own page show them.

import { nowUs } from "../data/clock.js";
import { html } from "../ui/dom.js";
import { duration, fixed, labelsText, timeOfDay } from "../ui/format.js";
import { badge, expression } from "../ui/parts.js";
import { explain } from "../ui/reasons.js";
import { linkTo } from "../ui/route.js";
import { coverageOf, currentAnswer, currentGroups, statusOf, valueOf } from "./answer.js";
import { adviceOn, whoIsMissing } from "./incidents.js";

/** `alerts` are from the coordinator's reply, and their states and values from the stream. */
export function alertRows(alerts, { catalog, watch }) {
  const ids = new Set(alerts.map(({ query }) => query));
  const answers = new Map([...ids].map((id) => [id, answersByGroup(watch, id)]));
  return alerts.map((alert) => row(alert, answers.get(alert.query), catalog));
}

export function chips(labels) {
  return Object.entries(labels).map((pair) => html("span.chip", pair.join("=")));
}

/** The terms and texts of a list of facts, with the summary first. */
export function annotationLines({ summary, ...others }) {
  return [
    line("summary", summary),
    Object.entries(others).map(([name, text]) => line(name, linked(text))),
  ];
}

/** The query as a whole has the name of a group with no labels. */
function answersByGroup(watch, id) {
  const timeline = watch.timeline(id);
  const groups = currentGroups(watch, timeline).map((group) => [group.name, group]);
  return new Map([["", currentAnswer(watch, timeline)], ...groups]);
}

function row(alert, answers, catalog) {
  const query = catalog.query(alert.query);
  const name = labelsText({ labels: alert.group });
  const answer = answers.get(name);
  const holds = answer?.alert === alert.state;
  const whole = answers.get("");
  return html(
    `article.alert.${holds ? alert.state : "quiet"}`,
    html(
      "div.title",
      html("a", { href: linkTo("queries", alert.query, name) }, alert.query),
      name && html("strong", name),
      chips(alert.labels),
    ),
    html(
      "div.state",
      valueOf(answer, query ? catalog.unitOf(query) : ""),
      !answer && whole ? badge("quiet", "not in the answer") : statusOf(answer),
    ),
    html("div", query && expression(query.query)),
    html("div.since", holds && since(alert)),
    holds && [details(alert, answer), asOf(alert)],
    !answer && whole && html("dl.facts", line("Why", whyUnlisted(alert, whole))),
  );
}

function since({ firing_since_us: firingUs, unknown_since_us: unknownUs, state }) {
  const text = (timeUs) => `${duration(nowUs() - timeUs)}, since ${timeOfDay(timeUs)}`;
  if (state === "firing") {
    return firingUs && `for ${text(firingUs)}`;
  }
  return [unknownUs && `for ${text(unknownUs)}`, firingUs && badge("firing", "was firing")];
}

function details(alert, answer) {
  const { annotations, servers, state, groups_total: series } = alert;
  return html(
    "dl.facts",
    annotationLines(annotations),
    line(
      "Servers at fault",
      servers.length > 0
        ? [servers.join(", "), otherServers(alert)]
        : !series && alert.servers_question && ["Not named. ", toServers(alert, "List them")],
    ),
    line("Also at fault", alert.also_at_fault?.join(", ")),
    line("Perhaps at fault", alert.perhaps_at_fault?.join(", ")),
    line(
      "Series at fault",
      series && [
        `${series}, of which only the worst are listed. `,
        alert.servers_question && toServers(alert, "List their servers"),
      ],
    ),
    line(
      "Missing",
      answer.missing > 0 && `${whoIsMissing(answer)}. Reporting: ${coverageOf(answer)}`,
    ),
    line("Why", state === "unknown" && whyUnknown(answer)),
  );
}

function line(name, text) {
  return text && [html("dt", name), html("dd", text)];
}

function otherServers(alert) {
  const { servers, servers_total: atFault } = alert;
  if (atFault === undefined) {
    return [", ", toServers(alert, "and perhaps more")];
  }
  return (
    atFault > servers.length && [", ", toServers(alert, `and ${atFault - servers.length} more`)]
  );
}

/** With no question, those at fault are the missing, whom the alert's own page lists. */
function toServers({ query, group, servers_question: question }, text) {
  const href = question
    ? linkTo("ask", question)
    : linkTo("queries", query, labelsText({ labels: group }));
  return html("a", { href }, text);
}

/** Annotations and servers are from the coordinator's reply, which can trail the value. */
function asOf({ annotations, servers, timestamp_us: timeUs }) {
  const hasAny = servers.length > 0 || Object.keys(annotations).length > 0;
  return hasAny && html("div.as-of.note", `details as of ${timeOfDay(timeUs)}`);
}

/** Only a web address becomes a link, since a link of another kind could run a script. */
function linked(text) {
  return /^https?:\/\/\S+$/.test(text) ? html("a", { href: text, target: "_blank" }, text) : text;
}

function whyUnlisted(alert, whole) {
  if (whole.groups_cut) {
    const inAll = alert.groups_total ? ` of ${fixed(alert.groups_total)}` : "";
    return `The list is cut: an answer has only the worst ${fixed(whole.groups.length)}${inAll} series that meet the condition. This one may well be firing.`;
  }
  return alert.reason ? explain(alert.reason).title : "The latest answer does not have this group.";
}

function whyUnknown(answer) {
  if (!answer.reason) {
    return "The value is too near the threshold to tell, or a beat within its “for” was not decided.";
  }
  return `${explain(answer.reason).title}. ${adviceOn(answer)}`;
}
