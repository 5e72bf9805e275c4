// The groups of a query with "by", and the servers of a topk or a bottomk.

import { html } from "../ui/dom.js";
import { compareNames, fixed, labelsText, span, withUnit } from "../ui/format.js";
import { table } from "../ui/parts.js";
import { coverageOf, statusOf, valueOf } from "./answer.js";

const GROUPS_SHOWN = 100;

/** Those that need attention come first. */
export function groupsTable(groups, unit, chosenName, onChoose) {
  const urgency = ({ alert, status }) => 2 * (alert === "firing") + (status !== "bounded");
  const ordered = groups
    .map((group) => ({ group, name: labelsText(group) }))
    .sort((a, b) => urgency(b.group) - urgency(a.group) || compareNames(a.name, b.name));
  const row = ({ group, name }) => [
    html(
      "button.link",
      {
        type: "button",
        "aria-pressed": String(name === chosenName),
        onclick: () => onChoose(group),
      },
      name,
    ),
    statusOf(group),
    valueOf(group, unit),
    coverageOf(group),
  ];
  const cut = groups.length > GROUPS_SHOWN && ` The first ${GROUPS_SHOWN} are listed.`;
  return [
    html(
      "div.toolbar",
      html("h2", "Groups"),
      html("span.note", "Choose one to draw it above.", cut),
    ),
    html(
      "div.scrolling",
      table(["Group", "Status", "#Value", "#Coverage"], ordered.slice(0, GROUPS_SHOWN).map(row)),
    ),
  ];
}

const ANY_RANK = 2147483647;

function rankOf({ best_rank: best, worst_rank: worst }) {
  if (worst === ANY_RANK) return `${fixed(best)} or worse`;
  return best === worst ? fixed(best) : `${fixed(best)} to ${fixed(worst)}`;
}

export function rankingTable(ranking, unit) {
  const row = (one) => [
    rankOf(one),
    html("strong", one.source),
    withUnit(span(one), unit),
  ];
  const note = "The band is the cut-off. A range of ranks means that the order is not certain.";
  return [
    html("div.toolbar", html("h2", "Ranking"), html("span.note", note)),
    html("div.scrolling", table(["Rank", "Server", "#Value"], ranking.map(row))),
  ];
}
