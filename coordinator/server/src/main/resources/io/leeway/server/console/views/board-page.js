// Several queries at once. Their ids are in the address, so a board is saved as a bookmark.

import { board, MOST_ON_BOARD } from "../data/board.js";
import { byId, html, show } from "../ui/dom.js";
import { counted, span } from "../ui/format.js";
import { empty, expression, swatch } from "../ui/parts.js";
import { explain } from "../ui/reasons.js";
import { linkTo } from "../ui/route.js";
import { coverageOf, currentAnswer, currentGroups, statusOf, unseenOf, valueOf } from "./answer.js";
import { QueryChart, windowChoice } from "./query-chart.js";

const SUGGESTIONS = 20;
const LEADERS_NAMED = 5;

export class BoardPage {
  #data;
  #charts = new Map();
  #field = byId("board-id");

  constructor(data) {
    this.#data = data;
    for (const event of ["focus", "input"]) {
      this.#field.addEventListener(event, () => this.#suggest());
    }
    this.#field.form.addEventListener("submit", (event) => {
      event.preventDefault();
      location.assign(board.linkWith(this.#field.value.trim()));
      this.#field.value = "";
    });
  }

  draw(...wanted) {
    const ids = [...new Set(wanted)].slice(0, MOST_ON_BOARD);
    board.remember(ids);
    this.#charts = new Map(ids.map((id) => [id, this.#charts.get(id) ?? new QueryChart(id)]));
    const others = [...new Set(wanted)].slice(MOST_ON_BOARD);
    const refusal = others.length > 0 && html("span.unsafe", `Not added: ${others.join(", ")}.`);
    const note =
      ids.length < MOST_ON_BOARD
        ? "Bookmark this address to keep the board, or pass it on."
        : `A board holds ${MOST_ON_BOARD} queries.`;
    show(byId("board-tools"), refusal, html("span.note", note), windowChoice());
    show(
      byId("board"),
      ids.length > 0
        ? ids.map((id) => this.#tile(id))
        : html("section.card", empty("An empty board", "Add queries to watch them side by side.")),
    );
    return ids.filter((id) => this.#data.catalog.query(id));
  }

  #suggest() {
    const text = this.#field.value.trim().toLowerCase();
    const found = (this.#data.catalog.queries ?? [])
      .filter(({ id }) => id.toLowerCase().includes(text) && !this.#charts.has(id))
      .slice(0, SUGGESTIONS);
    show(
      byId("board-suggestions"),
      found.map(({ id, query }) => html("option", { value: id }, query)),
    );
  }

  #tile(id) {
    const { catalog, watch } = this.#data;
    const query = catalog.query(id);
    const remove = { href: board.linkWithout(id), "aria-label": `Remove ${id}`, title: "Remove" };
    return html(
      "section.card.tile",
      html(
        "div.toolbar",
        html("h2", html("a", { href: linkTo("queries", id) }, id)),
        query && statusOf(currentAnswer(watch, watch.timeline(id))),
        html("a.remove", remove, "×"),
      ),
      query
        ? this.#contents(query)
        : catalog.queries && empty(`No query is named ${id}`, "It may have been deleted."),
    );
  }

  #contents(query) {
    const { catalog, watch } = this.#data;
    const unit = catalog.unitOf(query);
    const timeline = watch.withHistory(query.id);
    const answer = currentAnswer(watch, timeline);
    const { chart, groups } = this.#charts.get(query.id).draw(query, timeline);
    return [
      html("p.text", { title: query.query }, expression(query.query)),
      html("div.headline", valueOf(answer, unit)),
      html("div.chart", chart),
      groups.length > 0
        ? groupsLegend(groups, currentGroups(watch, timeline), unit)
        : html("p.note", answer && caption(answer)),
      groups.length > 0 &&
        answer &&
        unseenOf(answer) &&
        html("p.note", `Window ${unseenOf(answer)}`),
    ];
  }
}

function groupsLegend(drawn, current, unit) {
  const item = ({ name, colour }) => {
    const group = current.find((one) => one.name === name);
    return html("li", swatch(colour), html("span.name", name), valueOf(group, unit));
  };
  const others = current.length - drawn.length;
  return html(
    "ul.legend",
    drawn.toSorted((a, b) => a.colour.localeCompare(b.colour)).map(item),
    others > 0 && html("li", `and ${counted(others, "other")}`),
  );
}

function caption(answer) {
  const leaders = answer.ranking?.slice(0, LEADERS_NAMED) ?? [];
  return [
    answer.reason && explain(answer.reason).title,
    answer.members > 0 && `From ${coverageOf(answer)}`,
    unseenOf(answer) !== "" && `Window ${unseenOf(answer)}`,
    leaders.map((leader) => `${leader.source}: ${span(leader)}`).join("; "),
  ]
    .filter(Boolean)
    .join(". ");
}
