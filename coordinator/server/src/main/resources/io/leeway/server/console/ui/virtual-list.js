// A list of rows of one height, of which only those in view exist.

import { show } from "./dom.js";

const SPARE_ROWS = 2;

export class VirtualList {
  #viewport;
  #rows;
  #ids = [];

  constructor(viewport) {
    this.#viewport = viewport;
    this.#rows = viewport.firstElementChild;
  }

  /** Shows the items that are in view, and returns them. Each has an `id`. */
  draw(items, rowOf) {
    const { scrollTop, clientHeight } = this.#viewport;
    const rowPx = parseFloat(getComputedStyle(this.#viewport).getPropertyValue("--row-height"));
    const count = Math.ceil(clientHeight / rowPx) + 2 * SPARE_ROWS;
    const lastFirst = Math.max(0, items.length - count);
    const first = Math.min(Math.max(0, Math.floor(scrollTop / rowPx) - SPARE_ROWS), lastFirst);
    const visible = items.slice(first, first + count);
    this.#rows.style.height = `${items.length * rowPx}px`;
    this.#rows.style.paddingTop = `${first * rowPx}px`;
    const focused = this.#ids[[...this.#rows.children].indexOf(document.activeElement)];
    show(this.#rows, visible.map(rowOf));
    this.#ids = visible.map(({ id }) => id);
    // Rows are reused as the list scrolls or changes, so the focus must follow its item.
    if (focused !== undefined) {
      this.#rows.children[this.#ids.indexOf(focused)]?.focus({ preventScroll: true });
    }
    return visible;
  }

  scrollToTop() {
    this.#viewport.scrollTop = 0;
  }
}
