// The searchable list of queries.

import { recent, sparkline } from "../charts/band.js";
import { nowUs } from "../data/clock.js";
import { Poll } from "../data/poll.js";
import { byId, html, show } from "../ui/dom.js";
import { counted } from "../ui/format.js";
import { choice, empty } from "../ui/parts.js";
import { linkTo } from "../ui/route.js";
import { VirtualList } from "../ui/virtual-list.js";
import { currentAnswer, statusOf, valueOf } from "./answer.js";

const SPARKLINE_US = 60e6;
const STATUSES_EVERY_MS = 1800;
const FILTERS = [
  ["all", "All"],
  ["bounded", "Bounded"],
  ["widened", "Widened"],
  ["unavailable", "Unavailable"],
];

export class QueryList {
  #data;
  #list = new VirtualList(byId("query-list"));
  #unbounded = new Poll(STATUSES_EVERY_MS);
  #status = "all";
  #lastSearch = { inputs: [], found: null };

  constructor(data) {
    this.#data = data;
    byId("search").addEventListener("input", () => this.#list.scrollToTop());
  }

  /** Returns the queries that are in view. */
  draw(chosen) {
    const found = this.#find();
    const choose = (status) => {
      this.#status = status;
      this.#list.scrollToTop();
    };
    show(
      byId("status-filter"),
      choice(FILTERS, this.#status, choose),
      html("span.note", found && counted(found.length, "query", "queries")),
    );
    show(byId("no-queries"), !found?.length && this.#whyEmpty(found));
    return this.#list.draw(found ?? [], (query) => this.#row(query, query === chosen));
  }

  /** Null while that is not known. The search is not repeated for each drawing. */
  #find() {
    const { queries } = this.#data.catalog;
    const unbounded = this.#status === "all" ? undefined : this.#unbounded.read("v1/unbounded");
    const inputs = [queries, unbounded, this.#status, byId("search").value];
    if (inputs.some((input, index) => input !== this.#lastSearch.inputs[index])) {
      this.#lastSearch = { inputs, found: inputs.includes(null) ? null : search(...inputs) };
    }
    return this.#lastSearch.found;
  }

  #whyEmpty(found) {
    const { catalog } = this.#data;
    if (!found) {
      const problem = catalog.queries ? this.#unbounded.problem : catalog.problem;
      return problem ? empty("Cannot list the queries", problem) : empty("Loading", "");
    }
    return catalog.queries.length > 0
      ? empty("No query matches", "Try another search or status.")
      : empty("No queries yet", "Press New query to add the first.");
  }

  #row(query, isChosen) {
    const { catalog, watch } = this.#data;
    const timeline = watch.withHistory(query.id);
    const answer = currentAnswer(watch, timeline);
    return html(
      "a.query",
      { href: linkTo("queries", query.id), "aria-current": isChosen && "true" },
      html("strong", query.id),
      valueOf(answer, catalog.unitOf(query)),
      html("code", { title: query.query }, query.query),
      statusOf(answer),
      timeline.answers.length > 0 && sparkline(recent(timeline, SPARKLINE_US, nowUs())),
    );
  }
}

function search(queries, unbounded, status, text) {
  const words = text.toLowerCase().split(/\s+/);
  const statuses = new Map(
    Object.entries(unbounded ?? {}).flatMap(([kind, ids]) => ids.map((id) => [id, kind])),
  );
  return queries.filter(({ id, query }) => {
    const searched = `${id} ${query}`.toLowerCase();
    const hasStatus = status === "all" || status === (statuses.get(id) ?? "bounded");
    return hasStatus && words.every((word) => searched.includes(word));
  });
}
