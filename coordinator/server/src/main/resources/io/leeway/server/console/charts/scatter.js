// Widths against noise, both on logarithmic scales.

import { svg } from "../ui/dom.js";
import { logarithmic } from "./scale.js";

const FEW_DOTS = 40;

/** Of the median noise. A narrower filter is as good as exact, and would squash all the others. */
const NARROWEST_SHARE = 0.1;

/** Each dot has `noise`, `width` and `title`. */
export function scatterChart(frame, dots) {
  const noises = dots.map((dot) => dot.noise).sort((a, b) => a - b);
  const medianNoise = noises[noises.length >> 1];
  const drawn = (width) => Math.max(width, NARROWEST_SHARE * medianNoise);
  const widths = dots.map((dot) => drawn(dot.width));
  const x = logarithmic(noises, 0, frame.width);
  // Reaching to the median noise keeps the diagonal in view.
  const y = logarithmic([...widths, medianNoise], frame.height, 0);
  const [least, most] = x.ends;
  const r = dots.length <= FEW_DOTS ? 5 : 2.5;
  const circle = ({ noise, width, title }) =>
    svg("circle.dot", { cx: x(noise), cy: y(drawn(width)), r }, svg("title", title));
  return frame.draw(
    "Width against noise",
    x,
    y,
    svg("line.diagonal", { x1: x(least), y1: y(least), x2: x(most), y2: y(most) }),
    svg("text", { x: 4, y: 11 }, "↑ width"),
    svg("text.up", { x: frame.width, y: frame.height - 5 }, "typical move in a beat →"),
    dots.map(circle),
  );
}
