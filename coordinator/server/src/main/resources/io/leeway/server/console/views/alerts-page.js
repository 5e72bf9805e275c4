// The alerts that are firing or unknown. The coordinator is asked which they are, but a reply could
// expire before the next, so each one's state and value come from the stream of answers.

import { nowUs } from "../data/clock.js";
import { Poll } from "../data/poll.js";
import { byId, html, show } from "../ui/dom.js";
import { counted, duration, fixed, labelsText, timeOfDay } from "../ui/format.js";
import { badge, empty, expression } from "../ui/parts.js";
import { explain } from "../ui/reasons.js";
import { linkTo } from "../ui/route.js";
import { coverageOf, currentAnswer, currentGroups, statusOf, valueOf } from "./answer.js";
import { adviceOn, whoIsMissing } from "./incidents.js";

const EVERY_MS = 1000;
const MOST_SHOWN = 100;

export class AlertsPage {
  #data;
  #poll = new Poll(EVERY_MS);

  constructor(data) {
    this.#data = data;
  }

  draw() {
    const search = byId("alert-search").value.trim();
    const reply = this.#poll.read(
      `v1/alerts?${new URLSearchParams({ search, limit: MOST_SHOWN })}`,
    );
    const isLive = this.#data.watch.state === "live";
    show(byId("alerts"), reply && isLive ? this.#sections(reply, search) : this.#notKnown());
    return reply?.alerts.map(({ query }) => query) ?? [];
  }

  #notKnown() {
    const problem = this.#data.watch.state === "lost" ? "no connection" : this.#poll.problem;
    return html(
      "section.card",
      problem ? empty("The alerts are not known", `Why: ${problem}.`) : empty("Loading", ""),
    );
  }

  #sections({ rules, firing, unknown, alerts }, search) {
    if (alerts.length === 0) {
      return html(
        "section.card",
        search ? empty("None matches", "Try another search.") : quiet(rules),
      );
    }
    const ids = new Set(alerts.map(({ query }) => query));
    const answers = new Map([...ids].map((id) => [id, this.#answersByGroup(id)]));
    const section = (state, title, count, meaning) => {
      const listed = alerts.filter((alert) => alert.state === state);
      const cut = listed.length < count && ` The oldest ${fixed(listed.length)} are listed.`;
      return (
        count > 0 &&
        html(
          "section.card",
          html(
            "div.toolbar",
            html("h2", `${title}: ${fixed(count)}`),
            html("span.note", meaning, cut),
          ),
          listed.map((alert) => this.#row(alert, answers.get(alert.query))),
        )
      );
    };
    return [
      section("firing", "Firing", firing, "The condition certainly holds."),
      section("unknown", "Unknown", unknown, "The condition may or may not hold."),
    ];
  }

  /** The query as a whole has the name of a group with no labels. */
  #answersByGroup(id) {
    const { watch } = this.#data;
    const timeline = watch.timeline(id);
    const groups = currentGroups(watch, timeline).map((group) => [group.name, group]);
    return new Map([["", currentAnswer(watch, timeline)], ...groups]);
  }

  #row(alert, answers) {
    const { catalog } = this.#data;
    const query = catalog.query(alert.query);
    const name = labelsText({ labels: alert.group });
    const answer = answers.get(name);
    const holds = answer?.alert === alert.state;
    const label = (pair) => html("span.chip", pair.join("="));
    return html(
      `article.alert.${holds ? alert.state : "quiet"}`,
      html(
        "div.title",
        html("a", { href: linkTo("queries", alert.query, name) }, alert.query),
        name && html("strong", name),
        Object.entries(alert.labels).map(label),
      ),
      html("div.state", valueOf(answer, query ? catalog.unitOf(query) : ""), statusOf(answer)),
      html("div", query && expression(query.query)),
      html("div.since", holds && since(alert)),
      holds && [details(alert, answer), asOf(alert)],
    );
  }
}

/** For the top bar. Nothing while all are clear. */
export function alertCounts({ firing, unknown }) {
  const count = (state, number) =>
    number > 0 && html(`span.badge.${state}`, { title: `${number} ${state}` }, fixed(number));
  return [count("firing", firing), count("unknown", unknown)];
}

function quiet(rules) {
  return rules > 0
    ? empty("Nothing is firing", `${counted(rules, "alert is", "alerts are")} clear.`)
    : empty("No alerts yet", "A query with a condition is an alert, as in: max(load) > 5 for 10s");
}

function since({ firing_since_us: firingUs, unknown_since_us: unknownUs, state }) {
  const text = (timeUs) => `${duration(nowUs() - timeUs)}, since ${timeOfDay(timeUs)}`;
  if (state === "firing") {
    return firingUs && `for ${text(firingUs)}`;
  }
  return [unknownUs && `for ${text(unknownUs)}`, firingUs && badge("firing", "was firing")];
}

function details(alert, answer) {
  const { annotations, servers, state, servers_total: atFault, groups_total: series } = alert;
  const uncounted = atFault === undefined && servers.length > 0 ? ", and perhaps more" : "";
  const more = atFault > servers.length ? `, and ${atFault - servers.length} more` : uncounted;
  const line = (name, text) => text && [html("dt", name), html("dd", text)];
  const { summary, ...others } = annotations;
  return html(
    "dl.facts",
    line("summary", summary),
    Object.entries(others).map(([name, text]) => line(name, linked(text))),
    line("Servers at fault", servers.join(", ") + more),
    line("Series at fault", series && `${series}, of which only the worst are listed`),
    line(
      "Missing",
      answer.missing > 0 && `${whoIsMissing(answer)}. Reporting: ${coverageOf(answer)}`,
    ),
    line("Why", state === "unknown" && whyUnknown(answer)),
  );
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

function whyUnknown(answer) {
  if (!answer.reason) {
    return "The value is too near the threshold to tell, or a beat within its “for” was not decided.";
  }
  return `${explain(answer.reason).title}. ${adviceOn(answer)}`;
}
