// The dialog that adds a query or changes one.

import { describe } from "../data/api.js";
import { Estimate } from "../data/estimate.js";
import { boundPosition, withBound } from "../data/language.js";
import { byId, html, show } from "../ui/dom.js";
import { expression } from "../ui/parts.js";
import { linkTo } from "../ui/route.js";
import { confirm } from "./confirmation.js";
import { cost } from "./cost.js";

export class QueryEditor {
  #catalog;
  #dialog = byId("editor");
  #form = this.#dialog.querySelector("form");
  #fields = this.#form.elements;
  #estimate = new Estimate();

  /** The version of the query that is being changed, or undefined for a new one. */
  #opened;

  /** Why the text as it stands could not be saved, or null. */
  #failure = null;

  /** Tells the dialog that a save began in from any later one. */
  #openings = 0;

  constructor({ catalog }) {
    this.#catalog = catalog;
    this.#fields.cancel.addEventListener("click", () => this.#dialog.close());
    window.addEventListener("hashchange", () => this.#dialog.close());
    this.#form.addEventListener("input", () => (this.#failure = null));
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#submit();
    });
    this.#fields.query.addEventListener("keydown", (event) => {
      if (event.key === "Enter" && !event.shiftKey) {
        event.preventDefault();
        this.#fields.save.click();
      }
    });
  }

  openNew() {
    this.#opened = undefined;
    this.#open("New query", { id: "", query: "" });
  }

  /** The bound is selected, so that typing replaces it. */
  openExisting(query) {
    this.#opened = query;
    this.#open(`Change ${query.id}`, query);
    this.#fields.query.focus();
    this.#fields.query.setSelectionRange(...boundPosition(query.query));
  }

  draw() {
    const { queryId, query, save } = this.#fields;
    this.#estimate.follow(this.#dialog.open ? query.value : "");
    if (this.#dialog.open) {
      const replaces = !queryId.readOnly && this.#catalog.query(queryId.value.trim());
      show(save, replaces ? "Replace the query of that id" : "Save");
      const failure = this.#failure ?? this.#estimate.failure;
      show(byId("editor-problem"), failure && problem(query.value, failure));
      show(byId("editor-help"), this.#help(failure));
    }
  }

  #help(failure) {
    const { query } = this.#fields;
    const { explanation } = this.#estimate;
    if (explanation) {
      return cost(explanation, (bound) => this.#type(withBound(explanation.query, bound)));
    }
    return failure || query.value.trim() === ""
      ? this.#examples()
      : html("p.note", "Estimating the cost");
  }

  #open(title, { id, query }) {
    show(byId("editor-title"), title);
    this.#fields.queryId.value = id;
    this.#fields.queryId.readOnly = id !== "";
    this.#fields.query.value = query;
    this.#failure = null;
    this.#fields.save.disabled = false;
    this.#openings++;
    this.#dialog.showModal();
  }

  /** Replaces the text as typing would, so that it can be undone. */
  #type(text) {
    this.#fields.query.focus();
    this.#fields.query.select();
    document.execCommand("insertText", false, text);
  }

  #submit() {
    const taken = !this.#opened && this.#catalog.query(this.#fields.queryId.value.trim());
    if (taken) {
      // The editor shows how the save went, so the question does not wait for it.
      const replace = async () => void this.#save(taken);
      confirm(`Replace ${taken.id}?`, lossOf(taken), "Replace", replace);
    } else {
      this.#save(this.#opened);
    }
  }

  /** `seen` is the version that the user means to replace, if any. */
  async #save(seen) {
    const { queryId, query, save } = this.#fields;
    const [id, text, opening] = [queryId.value.trim(), query.value, this.#openings];
    // An alert that is changed keeps its labels and annotations, which the console does not edit.
    const { labels, annotations } = this.#opened ?? {};
    save.disabled = true;
    const { saved, failure } = await this.#catalog
      .put(id, { query: text, labels, annotations }, seen)
      .then(
        (saved) => ({ saved }),
        (failure) => ({ failure }),
      );
    if (opening !== this.#openings || !this.#dialog.open) {
      return;
    }
    save.disabled = false;
    this.#failure = failure ?? null;
    const [isSameId, isSameText] = [queryId.value.trim() === id, query.value === text];
    if (saved && isSameId && isSameText) {
      this.#dialog.close();
      location.assign(linkTo("queries", id));
    } else if (saved && isSameId) {
      this.#opened = saved;
      queryId.readOnly = true;
      show(byId("editor-title"), `Change ${id} again`);
    } else if (failure?.column && isSameText) {
      query.focus();
      query.setSelectionRange(failure.column - 1, failure.column - 1);
    }
  }

  #examples() {
    const names = this.#catalog.metrics.map(({ name }) => name);
    if (names.length === 0) {
      return html("p.note", "No metric is declared yet. Declare one with: leeway metric --help");
    }
    const example = (text) =>
      html("button.example", { type: "button", onclick: () => this.#type(text) }, expression(text));
    return [
      html("p.note", `Metrics: ${names.join(", ")}. Examples:`),
      [
        `sum(${names[0]}) within 1%`,
        `avg by (site) (${names[0]}{region=~"eu-.*"}) within 2%`,
        `quantile(0.99, ${names.at(-1)}) within 5%`,
        `max(${names.at(-1)}) > 5 for 10s`,
      ].map(example),
    ];
  }
}

function lossOf({ query, labels, annotations }) {
  const names = Object.keys({ ...labels, ...annotations });
  const more = names.length > 0 ? `, and its labels and annotations (${names.join(", ")})` : "";
  return `A query has that id already. You would lose ${query}${more}.`;
}

/** Columns count from 1, and can be one past the end. */
export function problem(text, failure) {
  const at = failure.column - 1;
  const [culprit] = /^(\w+|.?)/su.exec(text.slice(at));
  const pointer = [
    text.slice(0, at),
    html("mark", culprit || " "),
    text.slice(at + culprit.length),
  ];
  return html("div.problem", at >= 0 && html("pre", pointer), html("p", describe(failure)));
}
