// Offers names under a field. The arrow keys choose one, and Tab, Enter or a click takes it.

import { completionsOf } from "../data/names.js";
import { html, show } from "../ui/dom.js";

export class Completions {
  #field;
  #list;
  #isOpen = false;
  #chosen = -1;

  constructor(field, list) {
    this.#field = field;
    this.#list = list;
    field.addEventListener("input", () => {
      this.#isOpen = true;
      this.#chosen = -1;
    });
    field.addEventListener("keydown", (event) => this.#onKey(event));
    field.addEventListener("blur", () => (this.#isOpen = false));
    list.addEventListener("mousedown", (event) => event.preventDefault());
  }

  draw() {
    const { names } = this.#offer();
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
    show(this.#list, names.map(option));
  }

  #offer() {
    const { value, selectionStart } = this.#field;
    return this.#isOpen ? completionsOf(value.slice(0, selectionStart)) : { typed: "", names: [] };
  }

  #onKey(event) {
    const { names } = this.#offer();
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    const name = names[{ Tab: Math.max(0, this.#chosen), Enter: this.#chosen }[event.key]];
    if (step && names.length > 0) {
      event.preventDefault();
      this.#chosen = Math.max(-1, Math.min(names.length - 1, this.#chosen + step));
    } else if (name) {
      event.preventDefault();
      this.#take(name);
    } else if (event.key === "Escape" || event.key === "Enter") {
      this.#isOpen = false;
    }
    this.draw();
  }

  #take(name) {
    const end = this.#field.selectionStart;
    const escaped = name.replace(/["\\]/g, "\\$&");
    this.#field.setRangeText(escaped, end - this.#offer().typed.length, end, "end");
    this.#isOpen = false;
  }
}
