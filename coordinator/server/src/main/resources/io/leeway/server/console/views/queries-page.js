// The list of queries, and beside it the one that is chosen.

import { byId, show } from "../ui/dom.js";
import { empty } from "../ui/parts.js";
import { QueryDetail } from "./query-detail.js";
import { QueryEditor } from "./query-editor.js";
import { QueryList } from "./query-list.js";

export class QueriesPage {
  #catalog;
  #editor;
  #list;
  #detail;

  constructor(data) {
    this.#catalog = data.catalog;
    this.#editor = new QueryEditor(data);
    this.#list = new QueryList(data);
    this.#detail = new QueryDetail(data, this.#editor);
    byId("new-query").addEventListener("click", () => this.#editor.openNew());
  }

  /** With no id, the first query is chosen. */
  draw(id, groupName) {
    const chosen = id ? this.#catalog.query(id) : this.#catalog.queries?.[0];
    byId("detail").hidden = !chosen;
    byId("no-detail").hidden = Boolean(chosen);
    if (chosen) {
      this.#detail.draw(chosen, groupName);
    } else {
      show(byId("no-detail"), this.#catalog.queries && nothingChosen(id));
    }
    this.#editor.draw();
    const listed = this.#list.draw(chosen);
    return (chosen ? [chosen, ...listed] : listed).map((query) => query.id);
  }
}

function nothingChosen(id) {
  return id
    ? empty(`No query is named ${id}`, "Choose one from the list.")
    : empty("Ask your fleet a question", "Add a query, and its answers will be drawn here.");
}
