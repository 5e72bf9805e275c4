// A scale is a function from values to pixels, with `ticks(count)` to give its axis's labels.

import { brief, timeOfDay } from "../ui/format.js";

const TIME_STEPS_S = [5, 10, 15, 30, 60, 120, 300, 600];

/** In powers of ten. */
const LOGARITHMIC_ROOM = 0.3;

/** Written out, anything smaller would not fit in an axis's margin. */
const LEAST_PLAIN_LABEL = 0.001;

export function linear(lo, hi, fromPx, toPx) {
  const scale = (value) => fromPx + ((value - lo) / (hi - lo)) * (toPx - fromPx);
  scale.ticks = (count) => {
    const step = roundStep((hi - lo) / count);
    const magnitude = Math.max(Math.abs(lo), Math.abs(hi), step);
    const digits = Math.floor(Math.log10(magnitude)) - Math.floor(Math.log10(step)) + 1;
    return multiples(step, lo, hi).map((value) => ({ value, label: brief(value, digits) }));
  };
  return scale;
}

export function time(fromUs, untilUs, fromPx, toPx) {
  const scale = linear(fromUs, untilUs, fromPx, toPx);
  scale.ticks = (count) => {
    const leastS = (untilUs - fromUs) / 1e6 / count;
    const stepS = TIME_STEPS_S.find((step) => step >= leastS) ?? TIME_STEPS_S.at(-1);
    const instants = multiples(stepS * 1e6, fromUs, untilUs);
    return instants.map((value) => ({ value, label: timeOfDay(value) }));
  };
  return scale;
}

/** Covers the positive values, with some room at each end. Zero is put at the near end. */
export function logarithmic(values, fromPx, toPx, unit = "") {
  const powers = values.filter((value) => value > 0).map(Math.log10);
  const lo = (powers.length > 0 ? Math.min(...powers) : 0) - LOGARITHMIC_ROOM;
  const hi = (powers.length > 0 ? Math.max(...powers) : 0) + LOGARITHMIC_ROOM;
  const ofPower = linear(lo, hi, fromPx, toPx);
  const scale = (value) => (value > 0 ? ofPower(Math.log10(value)) : fromPx);
  scale.ends = [10 ** lo, 10 ** hi];
  scale.ticks = (count) => {
    const factors = hi - lo < count / 2.5 ? [1, 2, 5] : [1];
    return multiples(Math.ceil((hi - lo) / (count + 1)), Math.floor(lo), hi)
      .flatMap((power) => factors.map((factor) => factor * 10 ** power))
      .filter((value) => value >= 10 ** lo && value <= 10 ** hi)
      .map((value) => ({ value, label: shortLabel(value) + unit }));
  };
  return scale;
}

/** The least and the greatest value, moved apart a little so that nothing touches the frame. */
export function padded(values) {
  const [lo, hi] = values.length > 0 ? [Math.min(...values), Math.max(...values)] : [0, 1];
  const padding = Math.max(0.12 * (hi - lo), 1e-6 * Math.abs(hi)) || 0.5;
  return [lo >= 0 ? Math.max(0, lo - padding) : lo - padding, hi + padding];
}

function shortLabel(value) {
  return value < LEAST_PLAIN_LABEL ? value.toExponential(0) : brief(value);
}

function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => step >= least);
}

function multiples(step, lo, hi) {
  const first = Math.ceil(lo / step);
  const length = Math.floor(hi / step) - first + 1;
  return Array.from({ length }, (_, index) => (first + index) * step);
}
