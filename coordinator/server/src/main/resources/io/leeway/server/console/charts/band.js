// Answers as bands over time: of one query, large or small, or of several groups together.

import { linearAxis, timeAxis } from "./axes.js";
import { chart } from "./chart.js";

const SHADES = { widened: "amber-fill", unavailable: "red", gap: "muted" };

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

/** `shown` is what `recent` returns. Only an alert has a threshold. */
export function bandChart(shown, threshold) {
  const estimates = shown.estimates.map(({ at_us: x, value: y }) => ({
    colour: "text",
    radius: 2,
    hollow: true,
    x,
    y,
  }));
  const dots = [...estimates, ...spikesOf(shown, 4)];
  return chart("The query's answers over time", statusModel(shown, dots, threshold));
}

/** A query with groups has a status but no interval of its own, and is drawn as a level line. */
export function sparkline(shown) {
  const level = (answer) =>
    answer.status === "unavailable" ? answer : { lo: 1, hi: 1, ...answer };
  const stretches = shown.stretches.map((one) => ({ ...one, answers: one.answers.map(level) }));
  const model = statusModel({ ...shown, stretches }, spikesOf(shown, 2));
  return chart("Recent answers", { ...model, small: true });
}

/** Each group has a `colour`, and `stretches` of its own. A colour is a group, so widened is dashed. */
export function groupsChart(whole, groups, threshold) {
  const ends = groups.flatMap(({ stretches }) => endsToFit(stretches));
  const model = frame(whole, ends, threshold);
  const bandsOf = ({ colour, stretches: own }) => [
    { colour, opacity: 0.25, points: pointsOf(withStatus(own, "bounded"), model.y) },
    {
      colour,
      opacity: 0.1,
      dashed: true,
      points: pointsOf(withStatus(own, "widened"), model.y, sharpest),
    },
  ];
  return chart("The answers of several groups over time", {
    ...model,
    shades: shadesOf(
      whole.stretches.filter(({ status }) => status !== "widened"),
      whole.fromUs,
    ),
    bands: groups.flatMap(bandsOf),
  });
}

/** A tolerated absence is ordinary, so there the band over those that reported is what stands out. */
function statusModel(shown, dots, threshold) {
  const { stretches } = shown;
  const model = frame(shown, [...endsToFit(stretches), ...dots.map(({ y }) => y)], threshold);
  const widened = withStatus(stretches, "widened");
  const usable = widened.filter((stretch) => stretch.usable);
  const unusable = widened.filter((stretch) => !stretch.usable);
  const bands = [
    { colour: "teal", opacity: 0.24, points: pointsOf(withStatus(stretches, "bounded"), model.y) },
    { colour: "amber-fill", opacity: 0.24, points: pointsOf(unusable, model.y) },
    { colour: "amber-fill", opacity: 0.1, faint: true, points: pointsOf(usable, model.y) },
    { colour: "blue", opacity: 0.3, points: pointsOf(widened, model.y, (one) => one.reported) },
  ];
  return { ...model, bands, dots, shades: shadesOf(stretches, shown.fromUs) };
}

function frame({ fromUs, untilUs }, values, threshold) {
  const levels = threshold === undefined ? [] : [threshold];
  const line = (level) => ({
    colour: "red",
    dashed: true,
    points: [fromUs, untilUs].map((timeUs) => [timeUs, level]),
  });
  return {
    x: timeAxis(fromUs, untilUs),
    y: linearAxis([...values, ...levels]),
    lines: levels.map(line),
  };
}

function withStatus(stretches, wanted) {
  return stretches.filter(({ status }) => status === wanted);
}

function sharpest(answer) {
  return answer.within_bound ? answer : (answer.reported ?? answer);
}

/**
 * One beat with a zone missing would flatten the rest of the chart. So the scale fits the usable
 * answers and the latest stretch, and the others only if there is nothing else.
 */
function endsToFit(stretches) {
  const endsOf = (some) =>
    some
      .flatMap((stretch) => stretch.answers.map(sharpest))
      .flatMap(({ lo, hi }) => [lo, hi])
      .filter(Number.isFinite);
  const usable = stretches.filter((stretch) => stretch.status === "bounded" || stretch.usable);
  return endsOf(usable.length > 0 ? [...usable, stretches.at(-1)] : stretches);
}

/**
 * A stretch's last answer is held to its end, or a stretch of one answer could not be seen. So is
 * a summary, which speaks for all its time. An end that is open or far away is brought to just
 * outside the plot.
 */
function pointsOf(stretches, { range: [least, greatest] }, intervalOf = (answer) => answer) {
  const outside = (greatest - least) / 10;
  const near = (value) => Math.min(Math.max(value, least - outside), greatest + outside);
  const point = (timeUs, answer) => {
    const interval = intervalOf(answer);
    return interval?.lo === undefined ? [timeUs] : [timeUs, near(interval.lo), near(interval.hi)];
  };
  return stretches.flatMap(({ answers, untilUs }) => [
    ...answers.flatMap((answer, index) => [
      point(answer.timestamp_us, answer),
      ...(answer.summary && answers[index + 1]
        ? [point(answers[index + 1].timestamp_us - 1, answer)]
        : []),
    ]),
    point(untilUs - 2, answers.at(-1)),
    [untilUs - 1],
  ]);
}

function shadesOf(stretches, leftUs) {
  return stretches
    .filter(({ status, usable }) => status !== "bounded" && !usable)
    .map(({ status, fromUs, untilUs }) => ({
      colour: SHADES[status],
      from: Math.max(fromUs, leftUs),
      until: untilUs,
    }));
}

function spikesOf({ spikes }, radius) {
  return spikes
    .map((notice) => ({ colour: "violet", radius, x: notice.from_us, y: notice.lo ?? notice.hi }))
    .filter(({ y }) => Number.isFinite(y));
}
