// The groups of a query with "by", and the leaders of a topk or a bottomk.

import { html, show } from "../ui/dom.js";
import { compareNames, fixed, labelsText, span, withUnit } from "../ui/format.js";
import { swatch, table } from "../ui/parts.js";
import { explain } from "../ui/reasons.js";
import { linkTo } from "../ui/route.js";
import { matchesAll, wordsOf } from "../ui/search.js";
import { coverageOf, statusOf, valueOf } from "./answer.js";

const GROUPS_SHOWN = 100;
const ANY_RANK = 2147483647;

/** A searchable table of groups, which fills a card of its own. */
export class GroupsTable {
  #card;
  #notes = html("span.note");
  #search = html("input", {
    type: "search",
    placeholder: "Search groups",
    "aria-label": "Search groups",
    spellcheck: "false",
  });
  #rows = html("div.scrolling");
  #listsAll = false;

  constructor(card) {
    this.#card = card;
    card.classList.add("groups");
    card.append(html("div.toolbar", html("h2", "Groups"), this.#notes, this.#search), this.#rows);
  }

  reset() {
    this.#search.value = "";
    this.#listsAll = false;
  }

  /** Only a query with an `id` has pages for its groups. A late answer must not end a search. */
  draw(id, groups, unit, drawn) {
    this.#card.hidden = !groups && document.activeElement !== this.#search;
    const words = wordsOf(this.#search.value);
    const found = (groups ?? []).filter(({ name }) => matchesAll(name, words));
    const most = this.#listsAll ? Infinity : GROUPS_SHOWN;
    const listAll = { type: "button", onclick: () => (this.#listsAll = true) };
    show(
      this.#notes,
      groups &&
        [
          words.length > 0 && `${fixed(found.length)} of ${fixed(groups.length)} match. `,
          drawn.length > 0 && drawn.length < groups.length && `${drawn.length} are drawn. `,
          id && "Choose one to see it alone. ",
        ]
          .filter(Boolean)
          .join(" "),
      found.length > most && [
        `The first ${most} are listed. `,
        html("button.link", listAll, `List all ${fixed(found.length)}`),
      ],
    );
    show(this.#rows, groups && groupsTable(id, found, most, unit, drawn));
  }
}

/** Those that fire come first, then those that are `drawn`, then those that are not bounded. */
function groupsTable(id, groups, most, unit, drawn) {
  const urgency = ({ alert, status, name }) =>
    4 * (alert === "firing") + 2 * Boolean(colourOf(name, drawn)) + (status !== "bounded");
  const ordered = groups.toSorted(
    (a, b) => urgency(b) - urgency(a) || compareNames(a.name, b.name),
  );
  const row = (group) => [
    html(
      id ? "a.group" : "span.group",
      { href: id && linkTo("queries", id, group.name) },
      swatch(colourOf(group.name, drawn)),
      group.name || "(no labels)",
    ),
    [statusOf(group), group.reason && html("span.note", " ", explain(group.reason).title)],
    group.ranking?.map((leader) => html("div", nameOf(leader), ": ", intervalOf(leader, unit))) ??
      valueOf(group, unit),
    coverageOf(group),
  ];
  return table(["Group", "Status", "#Value", "#Coverage"], ordered.slice(0, most).map(row));
}

/** A leader is a server or, if it has labels, a group or a series. */
export function rankingTable(ranking, unit, drawn) {
  const row = (leader) => [
    rankOf(leader),
    html("span.group", drawn.length > 0 && swatch(colourOf(nameOf(leader), drawn)), nameOf(leader)),
    intervalOf(leader, unit),
  ];
  const notes = [
    drawn.length === 0 && "The band is the cut-off. ",
    "A range of ranks means that the order is not certain.",
  ];
  const headings = ["Rank", ranking[0].labels ? "Group" : "Server", "#Value"];
  return [
    html("div.toolbar", html("h2", "Ranking"), html("span.note", notes)),
    html("div.scrolling", table(headings, ranking.map(row))),
  ];
}

function intervalOf(leader, unit) {
  return [
    withUnit(span(leader), unit),
    leader.reported && html("span.note", `; reported ${span(leader.reported)}`),
  ];
}

function colourOf(name, drawn) {
  return drawn.find((group) => group.name === name)?.colour;
}

function nameOf(leader) {
  return leader.labels ? labelsText(leader) : leader.source;
}

function rankOf({ best_rank: best, worst_rank: worst }) {
  if (worst === ANY_RANK) {
    return `${fixed(best)} or worse`;
  }
  return best === worst ? fixed(best) : `${fixed(best)} to ${fixed(worst)}`;
}
