// Offers names under a field. The arrow keys choose one, and Tab, Enter or a click takes it.

import { completionsOf, prefetchNames } from "../data/names.js";
import { html, show } from "../ui/dom.js";

export class Completions {
  #field;
  #list;
  #catalog;
  #isOpen = false;
  #chosen = -1;

  /** Where the cursor was when Tab was pressed before the names had come, or null. */
  #tabbedAt = null;

  constructor(field, list, catalog) {
    this.#catalog = catalog;
    field.addEventListener("focus", prefetchNames);
    this.#field = field;
    this.#list = list;
    field.addEventListener("input", () => {
      this.#isOpen = true;
      this.#chosen = -1;
      this.#tabbedAt = null;
    });
    field.addEventListener("keydown", (event) => this.#onKey(event));
    field.addEventListener("blur", () => (this.#isOpen = false));
    list.addEventListener("mousedown", (event) => event.preventDefault());
  }

  draw() {
    this.#maybeFinishTab();
    const { names, isWaiting } = this.#offer();
    const option = (name, index) =>
      html(
        "div",
        {
          role: "option",
          "aria-selected": String(index === this.#chosen),
          onclick: () => this.#take(name),
        },
        name,
      );
    this.#field.setAttribute("aria-expanded", names.length > 0);
    show(this.#list, names.map(option), isWaiting && html("p.note", "Asking the fleet for names"));
  }

  #offer() {
    const { value, selectionStart } = this.#field;
    const declared = this.#catalog.metrics.map(({ name }) => name);
    return this.#isOpen
      ? completionsOf(value.slice(0, selectionStart), value.slice(selectionStart), declared)
      : { names: [] };
  }

  #maybeFinishTab() {
    const { names, isWaiting } = this.#offer();
    if (!isWaiting) {
      if (this.#tabbedAt === this.#field.selectionStart && names.length > 0) {
        this.#take(names[0]);
      }
      this.#tabbedAt = null;
    }
  }

  #onKey(event) {
    if (event.shiftKey && event.key === "Tab") {
      return;
    }
    const { names, isWaiting } = this.#offer();
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    const name = names[{ Tab: Math.max(0, this.#chosen), Enter: this.#chosen }[event.key]];
    if (step && names.length > 0) {
      event.preventDefault();
      this.#chosen = Math.max(-1, Math.min(names.length - 1, this.#chosen + step));
    } else if (name) {
      event.preventDefault();
      this.#take(name);
    } else if (event.key === "Tab" && isWaiting && this.#tabbedAt === null) {
      event.preventDefault();
      this.#tabbedAt = this.#field.selectionStart;
    } else if (event.key === "Escape" || event.key === "Enter") {
      this.#isOpen = false;
    }
    this.draw();
  }

  #take(name) {
    const { typed, rest } = this.#offer();
    const cursor = this.#field.selectionStart;
    const escaped = name.replace(/["\\]/g, "\\$&");
    this.#field.setRangeText(escaped, cursor - typed.length, cursor + rest.length, "end");
    this.#isOpen = false;
  }
}
