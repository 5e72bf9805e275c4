// Rates over time.

import { svg } from "../ui/dom.js";
import { points } from "./frame.js";
import { logarithmic, time } from "./scale.js";

const SHORTEST_WINDOW_US = 60e6;

/** A line is broken where samples are missing for more than this many beats. */
const MOST_BEATS_JOINED = 3;

/** `series` maps the class of each line to the function that gives its percentage at a sample. */
export function percentChart(frame, samples, series, nowUs) {
  const fromUs = Math.min(samples[0].timeUs, nowUs - SHORTEST_WINDOW_US);
  const values = Object.values(series).flatMap((valueOf) => samples.map(valueOf));
  const x = time(fromUs, nowUs, 0, frame.width);
  const y = logarithmic(values, frame.height, 0, "%");
  const lines = Object.entries(series).map(([name, valueOf]) =>
    runsOf(samples).map((run) =>
      svg(`polyline.rate.${name}`, {
        points: points(run.map((sample) => [x(sample.timeUs), y(valueOf(sample))])),
      }),
    ),
  );
  return frame.draw("Traffic as a percentage of streaming", x, y, lines);
}

function runsOf(samples) {
  const runs = [];
  samples.forEach((sample, index) => {
    if (
      index === 0 ||
      sample.timeUs - samples[index - 1].timeUs > MOST_BEATS_JOINED * sample.beatUs
    ) {
      runs.push([]);
    }
    runs.at(-1).push(sample);
  });
  return runs;
}
