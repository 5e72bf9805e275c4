// Rates over time.

import { logAxis, timeAxis } from "./axes.js";
import { chart } from "./chart.js";

const SHORTEST_WINDOW_US = 60e6;

/** A line is broken where samples are missing for more than this many beats. */
const MOST_BEATS_JOINED = 3;

/** Each of `series` has a line's style, and `percentAt(sample)`. Zero is drawn at the bottom. */
export function percentChart(samples, series, nowUs) {
  const fromUs = Math.min(samples[0].timeUs, nowUs - SHORTEST_WINDOW_US);
  const y = { ...logAxis(series.flatMap(({ percentAt }) => samples.map(percentAt))), unit: "%" };
  const lines = series.map(({ percentAt, ...style }) => ({
    ...style,
    points: samples.flatMap((sample, index) => {
      const point = [sample.timeUs, Math.max(percentAt(sample), y.range[0])];
      const pauseUs = sample.timeUs - (samples[index - 1] ?? sample).timeUs;
      return pauseUs > MOST_BEATS_JOINED * sample.beatUs ? [[sample.timeUs - 1], point] : [point];
    }),
  }));
  return chart("Traffic as a percentage of streaming", { x: timeAxis(fromUs, nowUs), y, lines });
}
