// The axes and grid that the full-size charts share.

import { svg } from "../ui/dom.js";

const MARGIN = { left: 52, right: 14, top: 8, bottom: 24 };
const PX_PER_TICK = { across: 90, up: 34 };

export class Frame {
  /** Fills the element. Marks are drawn in the plot's own pixels, from 0 to `width` and `height`. */
  constructor(element) {
    this.width = Math.max(1, element.clientWidth - MARGIN.left - MARGIN.right);
    this.height = Math.max(1, element.clientHeight - MARGIN.top - MARGIN.bottom);
  }

  /** How far across the plot a point so far across the element is. */
  plotX(elementX) {
    return elementX - MARGIN.left;
  }

  /** The inner svg clips the marks. */
  draw(description, x, y, ...marks) {
    const { width, height } = this;
    const across = x
      .ticks(Math.max(2, width / PX_PER_TICK.across))
      .map(({ value, label }) => svg("text.across", { x: x(value), y: height + 17 }, label));
    const up = y
      .ticks(Math.max(2, height / PX_PER_TICK.up))
      .map(({ value, label }) => [
        svg("line.grid", { x2: width, y1: y(value), y2: y(value) }),
        svg("text.up", { x: -8, y: y(value) + 4 }, label),
      ]);
    return svg(
      "svg",
      { role: "img", "aria-label": description, width: "100%", height: "100%" },
      svg(
        "g",
        { transform: `translate(${MARGIN.left} ${MARGIN.top})` },
        svg("g", across),
        svg("g", up),
        svg("line.axis", { x2: width, y1: height, y2: height }),
        svg("svg", { width, height }, marks),
      ),
    );
  }
}

/** The `points` of a polyline or a polygon. */
export function points(pairs) {
  return pairs.map(([x, y]) => `${x.toFixed(1)},${y.toFixed(1)}`).join(" ");
}
