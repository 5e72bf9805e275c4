// What a query would cost, at its own bound and at looser ones.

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
  if (members === 0) {
    return [heading, html("p.warning.widened", "The selector matches no server.")];
  } else if (measured === 0) {
    return [heading, html("p.note", "It is not known until the servers have been seen to move.")];
  }
  return [heading, costTable(explanation, onChoose), warnings(explanation), notes(explanation)];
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

function notes({ costliest, clock_share: clockShare }) {
  const names = costliest.slice(0, COSTLIEST_NAMED).map(({ source }) => source);
  return html(
    "p.note",
    "As if it were the only query: those with servers in common share their reports. ",
    `Clock error takes ${percent(clockShare)} of the width.`,
    names.length > 0 && ` The costliest servers are ${names.join(", ")}.`,
  );
}
