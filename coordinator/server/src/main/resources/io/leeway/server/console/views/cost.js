// What a query would cost, at its own bound and at looser ones.

import { picksByOrder, readsAnswers } from "../data/language.js";
import { html } from "../ui/dom.js";
import { brief, counted, percent } from "../ui/format.js";
import { labelWarnings, table } from "../ui/parts.js";

const COSTLIEST_NAMED = 5;

/** `onChoose` is given a looser bound that the user picks. */
export function cost(explanation, onChoose) {
  const { members, measured, groups } = explanation;
  const inGroups = groups ? ` in ${counted(groups, "group")}` : "";
  const heading = [
    html(
      "div.toolbar",
      html("strong", "Estimated cost"),
      html("span.note", counted(members, "server"), inGroups),
    ),
    labelWarnings(explanation),
  ];
  if (
    members === 0 &&
    readsAnswers(explanation.query) &&
    explanation.server_expressions.length === 0
  ) {
    return [
      labelWarnings(explanation),
      html("p.note", "It reads only the answers of other queries."),
    ];
  } else if (members === 0) {
    return [heading, html("p.warning.widened", "The selector matches no server.")];
  } else if (measured === 0) {
    return [heading, html("p.note", "It is not known until the servers have been seen to move.")];
  }
  const estimate = isTrusted(explanation)
    ? [costTable(explanation, onChoose), estimateNote(explanation)]
    : html(
        "p.note",
        "The cost of this bound cannot be estimated, since it depends on which servers lead at each moment. The Traffic page shows what is really sent.",
      );
  return [
    heading,
    estimate,
    warnings(explanation),
    html("p.note", `Clock error takes ${percent(explanation.clock_share)} of the width.`),
  ];
}

/**
 * The estimate for a max and its kin is from one instant's values. It changes sixfold within
 * seconds, and can rise with the bound. journal/console.md has the figures.
 */
function isTrusted({ query, costs }) {
  const rates = costs.map((cost) => cost.reports_per_s);
  return !picksByOrder(query) && rates.slice(1).every((rate, index) => rate <= rates[index]);
}

function costTable({ costs, unfiltered_reports_per_s: unfiltered }, onChoose) {
  const row = ({ bound, reports_per_s: reports }, index) => [
    index === 0
      ? html("strong", bound)
      : html("button.link", { type: "button", onclick: () => onChoose(bound) }, bound),
    html("progress", { value: reports, max: costs[0].reports_per_s, "aria-hidden": true }),
    brief(reports),
    percent(reports / unfiltered),
  ];
  return table(["Bound", "", "#Reports a second", "#Of unfiltered"], costs.map(row));
}

function warnings({ clock_share: clockShare, extra_source_messages_per_s: extra }) {
  const warning = (text) => html("p.warning.widened", text);
  return [
    clockShare > 1 && warning("Clock error takes more than this bound allows. Loosen it."),
    extra > 0 && warning(`"every" makes the servers send ${brief(extra)} more messages a second.`),
  ];
}

function estimateNote({ costliest }) {
  const names = costliest.slice(0, COSTLIEST_NAMED).map(({ source }) => source);
  return html(
    "p.note",
    "As if it were the only query: those with servers in common share their reports.",
    names.length > 0 && ` The costliest servers are ${names.join(", ")}.`,
  );
}
