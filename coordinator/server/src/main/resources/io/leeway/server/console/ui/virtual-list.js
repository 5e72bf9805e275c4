// A list of rows of one height, of which only those in view exist.

import { show } from "./dom.js";

const SPARE_ROWS = 2;

export class VirtualList {
  #viewport;
  #rows;
  #first = 0;

  constructor(viewport) {
    this.#viewport = viewport;
    this.#rows = viewport.firstElementChild;
  }

  /** Shows the items that are in view, and returns them. */
  draw(items, rowOf) {
    const { scrollTop, clientHeight } = this.#viewport;
    const rowPx = parseFloat(getComputedStyle(this.#viewport).getPropertyValue("--row-height"));
    const count = Math.ceil(clientHeight / rowPx) + 2 * SPARE_ROWS;
    const lastFirst = Math.max(0, items.length - count);
    const first = Math.min(Math.max(0, Math.floor(scrollTop / rowPx) - SPARE_ROWS), lastFirst);
    const visible = items.slice(first, first + count);
    this.#rows.style.height = `${items.length * rowPx}px`;
    this.#rows.style.paddingTop = `${first * rowPx}px`;
    show(this.#rows, visible.map(rowOf));
    this.#moveFocus(this.#first - first);
    this.#first = first;
    return visible;
  }

  /** Rows are reused as the list scrolls, so the focus must follow its item to another row. */
  #moveFocus(places) {
    const rows = [...this.#rows.children];
    const focused = rows.indexOf(document.activeElement);
    if (focused >= 0) {
      rows[focused + places]?.focus({ preventScroll: true });
    }
  }

  scrollToTop() {
    this.#viewport.scrollTop = 0;
  }
}
