// The ranges of charts, and their axes as uPlot's options. Times are in microseconds.

import { brief, dayOf, timeOfDay } from "../ui/format.js";

const FONT = "11px Inter, system-ui, sans-serif";
const HOUR_S = 3600;
const TIME_STEPS_US = [
  ...[5, 10, 15, 30, 60, 120, 300, 600, 1800],
  ...[1, 2, 3, 6, 12, 24, 48, 96, 168, 336].map((hours) => hours * HOUR_S),
].map((seconds) => seconds * 1e6);
const LOGARITHMIC = 3;
const MOST_POWERS_MARKED = 5;

/** uPlot draws nothing on a scale that spans less than about 1e-16. */
const LEAST_TOP = 1e-9;

/** Written out, anything smaller would not fit in an axis's margin. */
const LEAST_PLAIN_LABEL = 0.001;

export function timeAxis(fromUs, untilUs) {
  return { kind: "time", range: [fromUs, untilUs] };
}

/** From the least to the greatest value, with some room so that nothing touches the frame. */
export function linearAxis(values) {
  const [lo, hi] = values.length > 0 ? [Math.min(...values), Math.max(...values)] : [0, 1];
  const room = Math.max(0.12 * (hi - lo), 1e-3 * Math.abs(hi)) || 0.5;
  return { kind: "linear", range: [lo >= 0 ? Math.max(0, lo - room) : lo - room, hi + room] };
}

/** Covers the positive values, with some room at each end. */
export function logAxis(values) {
  const positive = values.filter((value) => value > 0);
  const [lo, hi] = positive.length > 0 ? [Math.min(...positive), Math.max(...positive)] : [1, 1];
  return { kind: "log", range: [lo / 2, Math.max(hi * 2, LEAST_TOP)] };
}

export function scaleOptions({ kind }, range) {
  return { time: false, range, ...(kind === "log" && { distr: LOGARITHMIC }) };
}

export function axisOptions(scale, { kind, label, unit = "" }, colourOf) {
  const isUpright = scale === "y";
  const ticks = {
    time: {
      incrs: TIME_STEPS_US,
      space: 80,
      splits: timeTicks,
      values: (_, times) => timeLabels(times),
    },
    linear: { space: 30, values: (_, values) => linearLabels(values) },
    log: {
      splits: (_, __, lo, hi) => logTicks(lo, hi),
      filter: (_, values) => values,
      values: (_, values) => values.map((value) => shortLabel(value) + unit),
    },
  };
  return {
    ...ticks[kind],
    label,
    labelSize: 16,
    labelFont: FONT,
    font: FONT,
    size: isUpright ? 56 : 24,
    stroke: () => colourOf("muted"),
    ticks: { show: false },
    grid: { show: isUpright, width: 1, stroke: () => colourOf("line", 0.7) },
  };
}

/** Ticks fall on the reader's own hours and midnights. */
function timeTicks(_, __, fromUs, untilUs, stepUs) {
  const offsetUs = new Date(untilUs / 1000).getTimezoneOffset() * 60e6;
  const firstUs = Math.ceil((fromUs - offsetUs) / stepUs) * stepUs + offsetUs;
  const length = Math.floor((untilUs - firstUs) / stepUs) + 1;
  return Array.from({ length }, (_, index) => firstUs + index * stepUs);
}

function timeLabels(times) {
  const stepS = (times[1] - times[0]) / 1e6;
  const ofHour = (timeUs) => timeOfDay(timeUs).slice(0, 5);
  if (stepS >= HOUR_S) {
    return times.map((one) =>
      (stepS >= 24 * HOUR_S || ofHour(one) === "00:00" ? dayOf : ofHour)(one),
    );
  }
  return times.map(timeOfDay);
}

/** With as many digits as tell neighbours apart. */
function linearLabels(values) {
  const power = (value) => Math.floor(Math.log10(value));
  const greatest = Math.max(...values.map(Math.abs));
  const digits = values.length > 1 ? power(greatest) - power(values[1] - values[0]) + 2 : 4;
  return values.map((value) => shortLabel(value, digits));
}

/** uPlot's own are rounded to a fixed number of decimals, which fails for very small values. */
function logTicks(lo, hi) {
  const first = Math.floor(Math.log10(lo));
  const count = Math.floor(Math.log10(hi)) - first + 1;
  const factors = hi / lo < 100 ? [1, 2, 5] : [1];
  const step = Math.ceil(count / MOST_POWERS_MARKED);
  return Array.from({ length: Math.ceil(count / step) }, (_, index) => first + index * step)
    .flatMap((power) => factors.map((factor) => factor * 10 ** power))
    .filter((value) => lo <= value && value <= hi);
}

function shortLabel(value, digits = 3) {
  const isTiny = value !== 0 && Math.abs(value) < LEAST_PLAIN_LABEL;
  return isTiny ? Number(value.toPrecision(digits)).toExponential() : brief(value, digits);
}
