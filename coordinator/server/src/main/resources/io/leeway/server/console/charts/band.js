// A query's answers as a band over time, large or small.

import { svg } from "../ui/dom.js";
import { points } from "./frame.js";
import { linear, padded, time } from "./scale.js";

const SPARKLINE = { width: 84, height: 30 };

/** A widened interval can reach a million times further than the plot does. */
const OVERSHOOT_PX = 4;

/** `shown` is what `recent` returns, and maybe a `threshold`. */
export function bandChart(frame, shown, pointedAt) {
  const x = time(shown.fromUs, shown.untilUs, 0, frame.width);
  const y = linear(...extent(shown), frame.height, 0);
  const cursorX = pointedAt && x(pointedAt.timestamp_us);
  return frame.draw(
    "The query's answers over time",
    x,
    y,
    marks(shown, x, y, frame.height),
    svg(
      "g",
      shown.estimates.map((estimate) => dot(estimate, x, y)),
    ),
    shown.threshold !== undefined && threshold(y(shown.threshold), frame.width),
    pointedAt && svg("line.cursor", { x1: cursorX, x2: cursorX, y2: frame.height }),
  );
}

export function sparkline(shown) {
  const x = time(shown.fromUs, shown.untilUs, 0, SPARKLINE.width);
  const y = linear(...extent(shown), SPARKLINE.height, 0);
  const attributes = { ...SPARKLINE, "aria-hidden": true };
  return svg("svg.sparkline", attributes, marks(shown, x, y, SPARKLINE.height));
}

/** An interval that misses its bound would flatten the others, so it sets the scale only if alone. */
function extent({ stretches, spikes, estimates, threshold: level = [] }) {
  const answers = stretches.flatMap((stretch) => stretch.answers);
  const endsOf = (intervals) => intervals.flatMap(({ lo, hi }) => [lo, hi]).filter(Number.isFinite);
  const sharp = endsOf(
    answers.flatMap((answer) => (answer.within_bound ? answer : (answer.reported ?? []))),
  );
  const between = [...spikes.map(levelOf), ...estimates.map(({ value }) => value)];
  return padded([...(sharp.length > 0 ? sharp : endsOf(answers)), ...between].concat(level));
}

function marks({ stretches, spikes }, x, y, heightPx) {
  const nearY = (value) => Math.min(Math.max(y(value), -OVERSHOOT_PX), heightPx + OVERSHOOT_PX);
  const shade = (stretch) =>
    svg(`rect.stretch.${stretch.usable ? "usable" : stretch.status}`, {
      ...across(stretch, x),
      height: heightPx,
    });
  // A query with groups has a status, but no interval of its own.
  const strip = (stretch) =>
    svg(`rect.strip.${stretch.status}`, { ...across(stretch, x), y: heightPx / 2 - 1, height: 2 });
  const answered = stretches.filter(({ status }) => status === "bounded" || status === "widened");
  const hasRange = ({ answers }) => answers.every((one) => "lo" in one);
  return [
    svg("g", stretches.filter(({ status }) => status !== "bounded").map(shade)),
    svg(
      "g",
      answered.map((stretch) => (hasRange(stretch) ? band(stretch, x, nearY) : strip(stretch))),
    ),
    svg(
      "g",
      answered.filter(hasReported).map((stretch) => band(overReported(stretch), x, nearY)),
    ),
    svg(
      "g",
      spikes.map((notice) => spike(notice, x, y)),
    ),
  ];
}

function hasReported({ answers }) {
  return answers.every((answer) => answer.reported);
}

function overReported({ answers, untilUs }) {
  const intervals = answers.map(({ timestamp_us, reported }) => ({ timestamp_us, ...reported }));
  return { status: "reported", answers: intervals, untilUs };
}

function across({ fromUs, untilUs }, x) {
  return { x: x(fromUs), width: Math.max(1, x(untilUs) - x(fromUs)) };
}

/** The last answer is held to the stretch's end, or a stretch of one answer could not be seen. */
function band({ status, usable, answers, untilUs }, x, y) {
  const held = [...answers, { ...answers.at(-1), timestamp_us: untilUs }];
  const edge = (end) => held.map((answer) => [x(answer.timestamp_us), y(answer[end])]);
  return svg(
    `g.band.${status}${usable ? ".usable" : ""}`,
    svg("polygon", { points: points([...edge("hi"), ...edge("lo").reverse()]) }),
    svg("polyline", { points: points(edge("hi")) }),
    svg("polyline", { points: points(edge("lo")) }),
  );
}

function threshold(y, widthPx) {
  return svg(
    "g.threshold",
    svg("line", { x2: widthPx, y1: y, y2: y }),
    svg("text", { x: 4, y: y - 5 }, "threshold"),
  );
}

function spike(notice, x, y) {
  const transform = `translate(${x(notice.from_us)} ${y(levelOf(notice))})`;
  return svg("circle.spike", { transform, r: 3.5 });
}

function dot({ at_us, value }, x, y) {
  return svg("circle.estimate", { cx: x(at_us), cy: y(value), r: 2 });
}

function levelOf(notice) {
  return notice.lo ?? notice.hi;
}

/** What a timeline has to show for so long before now. */
export function recent(timeline, lengthUs, nowUs) {
  const fromUs = nowUs - lengthUs;
  return {
    fromUs,
    untilUs: nowUs,
    stretches: timeline.stretches(fromUs, nowUs),
    spikes: timeline.spikes.filter((notice) => notice.from_us >= fromUs),
    estimates: timeline.estimates.filter((estimate) => estimate.at_us >= fromUs),
  };
}
