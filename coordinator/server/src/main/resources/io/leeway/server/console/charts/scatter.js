// Widths against noise, both on logarithmic scales.

import { logAxis } from "./axes.js";
import { chart, pointerIn } from "./chart.js";

const FEW_DOTS = 40;
const REACH_PX = 12;

/** Of the median noise. A narrower filter is as good as exact, and would squash all the others. */
const NARROWEST_SHARE = 0.1;

/** Each filter has `noise`, `width` and `title`. */
export function scatterChart(filters) {
  const dots = dotsOf(filters);
  const x = { ...logAxis(dots.map((dot) => dot.x)), label: "typical move in a beat" };
  // Reaching to the median noise keeps the diagonal in view.
  const y = { ...logAxis([...dots.map((dot) => dot.y), medianNoise(filters)]), label: "width" };
  const diagonal = { colour: "muted", dashed: true, points: x.range.map((end) => [end, end]) };
  return chart("Width against noise", { x, y, dots, lines: [diagonal] });
}

/** The title of the dot under the pointer, if there is one. */
export function pointedTitle(container, filters) {
  const pointer = pointerIn(container);
  const near = pointer ? dotsOf(filters).filter((dot) => pointer.distancePx(dot) < REACH_PX) : [];
  return near.sort((a, b) => pointer.distancePx(a) - pointer.distancePx(b))[0]?.title;
}

function dotsOf(filters) {
  const narrowest = NARROWEST_SHARE * medianNoise(filters);
  const radius = filters.length <= FEW_DOTS ? 5 : 3;
  return filters.map(({ noise, width, title }) => ({
    colour: "teal",
    radius,
    x: noise,
    y: Math.max(width, narrowest),
    title,
  }));
}

function medianNoise(filters) {
  return filters.map(({ noise }) => noise).sort((a, b) => a - b)[filters.length >> 1];
}
