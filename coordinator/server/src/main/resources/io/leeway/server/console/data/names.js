// The names that may follow what has been typed of a question. They come from the fleet.

import { callFleet } from "./api.js";

const KEEP_MS = 60_000;
const RETRY_MS = 5000;
const MOST_SHOWN = 12;
const METRICS = "api/v1/label/__name__/values";
const LABELS = "api/v1/labels";
const OPEN_SELECTOR =
  /([\w:]*)\s*\{(?:[^{}"]|"(?:\\.|[^"\\])*")*?(?:(\w+)\s*(?:=~?|![=~])\s*"([^"]*)|(\w*))$/;
const OPEN_LABELS = /\b(?:by|without|on|ignoring|group_left|group_right)\s*\([\w\s,]*?(\w*)$/;

const namesByPath = new Map();

/** The fleet takes some seconds to reply, so the commonest names are asked for ahead of need. */
export function prefetchNames() {
  [METRICS, LABELS].forEach(namesAt);
}

/**
 * The word that the cursor is in, as the part `typed` before it and the `rest`, and the names known
 * so far that contain the first. `isWaiting` is true until the fleet's first reply.
 */
export function completionsOf(before, after, declaredMetrics) {
  const { typed, path, isValue } = contextOf(before);
  const [rest = ""] = (isValue ? /^[^"|,}]*(?=["|])/ : /^[\w:]*/).exec(after) ?? [];
  const known = path ? namesAt(path) : { names: [], isWaiting: false };
  const lower = typed.toLowerCase();
  const names = [...new Set([...(path === METRICS ? declaredMetrics : []), ...known.names])]
    .filter((name) => name !== typed && name.toLowerCase().includes(lower))
    .filter((name) => !/^(__name__$|leeway_query_)/.test(name))
    .toSorted((a, b) => b.startsWith(typed) - a.startsWith(typed));
  return { typed, rest, names: names.slice(0, MOST_SHOWN), isWaiting: known.isWaiting };
}

function contextOf(text) {
  const [, metric, label, value, name] = OPEN_SELECTOR.exec(text) ?? [];
  const match = metric ? `?match[]=${encodeURIComponent(metric)}` : "";
  const labelName = name ?? OPEN_LABELS.exec(text)?.[1];
  if (label) {
    return { typed: value, path: `api/v1/label/${label}/values${match}`, isValue: true };
  } else if (labelName !== undefined) {
    return { typed: labelName, path: LABELS + match };
  }
  const [typed] = /[\w:]*$/.exec(text);
  return { typed, path: /^[a-z_]/i.test(typed) && METRICS };
}

function namesAt(path) {
  const known = namesByPath.get(path) ?? { names: [], untilMs: 0, isWaiting: true };
  namesByPath.set(path, known);
  if (performance.now() >= known.untilMs) {
    known.untilMs = Infinity;
    fetchNames(path)
      .then(
        (names) => Object.assign(known, { names, untilMs: performance.now() + KEEP_MS }),
        () => (known.untilMs = performance.now() + RETRY_MS),
      )
      .finally(() => (known.isWaiting = false));
  }
  return known;
}

/** A metric that is unknown at present lists no series, so the whole fleet's names stand in. */
async function fetchNames(path) {
  const { data } = await callFleet("GET", path);
  return data.length === 0 && path.includes("?") ? fetchNames(path.split("?")[0]) : data;
}
