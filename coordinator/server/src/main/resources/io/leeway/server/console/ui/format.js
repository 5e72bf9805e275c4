// Numbers and times as people read them. An interval is only ever rounded outwards.

const MAX_DECIMALS = 15;

/** A value that has no bound of its own, such as a spike's, is written as if it had this one. */
const USUAL_SHARE = 0.05;

const UNITS = [
  ["days", 86_400],
  ["h", 3600],
  ["min", 60],
  ["s", 1],
];

const formats = new Map();

/** Making a format is slow, and the page shows hundreds of numbers several times a second. */
function written(value, options) {
  const key = JSON.stringify(options);
  if (!formats.has(key)) {
    formats.set(key, new Intl.NumberFormat("en", options));
  }
  // Adding zero turns -0, which would be written with its sign, into 0.
  return formats.get(key).format(value + 0);
}

export function fixed(value, decimals = 0) {
  return written(value, { minimumFractionDigits: decimals, maximumFractionDigits: decimals });
}

/** Such as 0.0312 or 4.56M. */
export function brief(value, digits = 3) {
  return written(value, { notation: "compact", maximumSignificantDigits: digits });
}

export function percent(share) {
  return `${written(100 * share, { maximumSignificantDigits: share < 0.1 ? 2 : 3 })}%`;
}

export function counted(count, one, many = `${one}s`) {
  return `${fixed(count)} ${count === 1 ? one : many}`;
}

export function withUnit(text, unit) {
  return unit === "%" ? text + unit : `${text} ${unit}`.trim();
}

/** Such as "12.3 to 14.6". */
export function span(interval) {
  const { lo, hi, text } = outwards(interval);
  return lo === hi ? text(lo) : `${text(lo)} to ${text(hi)}`;
}

/** What a spike's notice proves, such as "at least 12.3". Its one end is rounded to stay true. */
export function claimOf(notice) {
  const level = notice.lo ?? notice.hi;
  const { lo, hi, text } = outwards({ lo: level, hi: level });
  return notice.lo === undefined ? `at most ${text(hi)}` : `at least ${text(lo)}`;
}

/** The texts of a middle, and of a margin that reaches both ends from it. */
export function middleAndMargin(interval) {
  const { lo, hi, text } = outwards(interval);
  const middle = Math.round((lo + hi) / 2);
  return { middle: text(middle), margin: text(Math.max(middle - lo, hi - middle)) };
}

/**
 * The ends as whole steps of a power of ten, and the way to write a number of such steps. They are
 * about a hundredth of the bound, so that rounding hardly widens an answer.
 */
function outwards({ lo, hi, allowed_width: allowed = 0 }) {
  const ends = [lo, hi].filter(Number.isFinite);
  const halfWidth = ends.length === 2 ? (hi - lo) / 2 : 0;
  const scale = Math.max(halfWidth, allowed / 2 || USUAL_SHARE * Math.abs(ends[0]));
  const exact = ends.every(Number.isInteger);
  const wanted = exact ? 0 : 2 - Math.floor(Math.log10(scale));
  const decimals = Math.min(Math.max(wanted, 0), MAX_DECIMALS);
  const steps = 10 ** decimals;
  return {
    lo: Math.floor(lo * steps),
    hi: Math.ceil(hi * steps),
    text: (count) => fixed(count / steps, decimals),
  };
}

/** Such as "region=eu, site=ams", for anything that may have labels. */
export function labelsText({ labels = {} }) {
  return Object.entries(labels)
    .map((pair) => pair.join("="))
    .join(", ");
}

/** Puts site2 before site10. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

export function timeOfDay(timeUs) {
  return new Date(timeUs / 1000).toTimeString().slice(0, 8);
}

/** Such as "9 Jan 14:30:05". */
export function dateAndTime(timeUs) {
  return `${dayOf(timeUs)} ${timeOfDay(timeUs)}`;
}

export function dayOf(timeUs) {
  const [, month, day] = new Date(timeUs / 1000).toDateString().split(" ");
  return `${Number(day)} ${month}`;
}

/** Such as "23 h 59 min". It is rounded down, so that parts never add up to more than their whole. */
export function partOfTime(lengthUs) {
  const seconds = Math.floor(lengthUs / 1e6);
  const first = UNITS.findIndex(([, size]) => seconds >= 2 * size);
  if (first < 0) {
    return `${fixed(Math.floor(lengthUs / 1e5) / 10, 1)} s`;
  }
  const [[name, unitS], [smaller, smallerS] = []] = UNITS.slice(first);
  const rest = Math.floor((seconds % unitS) / smallerS);
  return `${fixed(Math.floor(seconds / unitS))} ${name}${rest > 0 ? ` ${rest} ${smaller}` : ""}`;
}

export function duration(lengthUs) {
  const seconds = lengthUs / 1e6;
  if (seconds < 10) {
    return `${fixed(seconds, 1)} s`;
  }
  const [name, unitS] = UNITS.find(([, size]) => seconds >= 2 * size);
  return `${fixed(seconds / unitS)} ${name}`;
}
