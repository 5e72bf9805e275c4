// The searchable list of queries.

import { recent, sparkline } from "../charts/band.js";
import { nowUs } from "../data/clock.js";
import { Poll } from "../data/poll.js";
import { byId, html, show } from "../ui/dom.js";
import { counted, labelsText } from "../ui/format.js";
import { choice, empty } from "../ui/parts.js";
import { linkTo } from "../ui/route.js";
import { matchesAll, wordsOf } from "../ui/search.js";
import { VirtualList } from "../ui/virtual-list.js";
import { currentAnswer, statusOf, valueOf } from "./answer.js";

const SPARKLINE_US = 60e6;
const STATUSES_EVERY_MS = 1800;
const GROUPS_EVERY_MS = 10_000;
const NO_WORDS = {};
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
  #groups = new Poll(GROUPS_EVERY_MS);
  #status = "all";
  #lastSearch = { inputs: [], found: null };

  constructor(data) {
    this.#data = data;
    byId("search").addEventListener("input", () => this.#list.scrollToTop());
  }

  /** Returns the queries that are in view. */
  draw(chosen) {
    const text = wordsOf(byId("search").value).join(" ");
    const inGroups = text
      ? this.#groups.read(`v1/groups?${new URLSearchParams({ search: text })}`)
      : { words: NO_WORDS };
    const found = this.#find(text, inGroups?.words ?? NO_WORDS);
    const choose = (status) => {
      this.#status = status;
      this.#list.scrollToTop();
    };
    show(
      byId("status-filter"),
      choice(FILTERS, this.#status, choose),
      html("span.note", found && counted(found.length, "query", "queries")),
    );
    const isSearching = found && !inGroups;
    show(
      byId("no-queries"),
      isSearching ? this.#groupsNote(found) : !found?.length && this.#whyEmpty(found),
    );
    return this.#list.draw(found ?? [], (query) => this.#row(query, query === chosen));
  }

  /** Null while that is not known. The search is not repeated for each drawing. */
  #find(text, inGroups) {
    const { queries } = this.#data.catalog;
    const unbounded = this.#status === "all" ? undefined : this.#unbounded.read("v1/unbounded");
    const inputs = [queries, unbounded, this.#status, text, inGroups];
    if (inputs.some((input, index) => input !== this.#lastSearch.inputs[index])) {
      this.#lastSearch = { inputs, found: inputs.includes(null) ? null : search(...inputs) };
    }
    return this.#lastSearch.found;
  }

  #groupsNote(found) {
    const { problem } = this.#groups;
    return problem
      ? empty("Groups were not searched", problem)
      : found.length === 0 && empty("Searching the groups", "");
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

/** `inGroups` has, by id, the words that the coordinator found in a query's groups. */
function search(queries, unbounded, status, text, inGroups) {
  const words = wordsOf(text);
  const groupWords = new Map(Object.entries(inGroups));
  const statuses = new Map(
    Object.entries(unbounded ?? {}).flatMap(([kind, ids]) => ids.map((id) => [id, kind])),
  );
  return queries.filter(({ id, query, labels }) => {
    const searched = [id, query, labelsText({ labels }), ...(groupWords.get(id) ?? [])].join(" ");
    const hasStatus = status === "all" || status === (statuses.get(id) ?? "bounded");
    return hasStatus && matchesAll(searched, words);
  });
}
