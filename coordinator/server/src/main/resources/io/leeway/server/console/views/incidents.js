// The stretches that were not bounded, and the spikes, newest first.

import { html } from "../ui/dom.js";
import { claimOf, duration, fixed, timeOfDay, withUnit } from "../ui/format.js";
import { empty, swatch } from "../ui/parts.js";
import { explain } from "../ui/reasons.js";

const MOST_SHOWN = 30;
const NAMES_SHOWN = 20;

export function incidents({ stretches, spikes }, unit) {
  const all = [
    ...stretches.filter(({ status }) => status !== "bounded").map(ofStretch),
    ...spikes.map((notice) => ofSpike(notice, unit)),
  ];
  const newest = all.sort((a, b) => b.fromUs - a.fromUs).slice(0, MOST_SHOWN);
  return [
    html("h2", "Widened stretches and spikes"),
    newest.length > 0
      ? html("ol.incidents", newest.map(item))
      : empty("None in this window", "Spikes are shown from when the query came into view."),
  ];
}

/**
 * Gives only a count for an answer from the history, which keeps no names. A server is marked if
 * `details` give it another reason than the answer's.
 */
export function whoIsMissing(answer, details = []) {
  const { missing, reason, missing_sources: all = [], missing_reasons: parts } = answer;
  if (parts) {
    const others = parts.reduce((left, part) => left - part.missing, missing);
    const told = parts
      .toReversed()
      .map((part) => `${whoIsMissing(part)} (${explain(part.reason).title.toLowerCase()})`);
    return told.join("; ") + (others > 0 ? `; and ${fixed(others)} more` : "");
  }
  const named = all.slice(0, NAMES_SHOWN).map((name) => {
    const own = details.find(({ id }) => id === name)?.reason ?? reason;
    return own === reason ? name : `${name} (${explain(own).title.toLowerCase()})`;
  });
  if (named.length === 0) {
    const doubt = missing > 1 ? ", perhaps not all for this reason" : "";
    return missing > 0 ? fixed(missing) + doubt : "";
  }
  const others = missing - named.length;
  return named.join(", ") + (others > 0 ? ` and ${fixed(others)} more` : "");
}

/** What to do about an answer's reason, and for which servers if it is not that of all the missing. */
export function adviceOn({ reason, missing_reasons: parts }) {
  const concerned = parts?.find((part) => part.reason === reason);
  return (concerned ? `For ${whoIsMissing(concerned)}: ` : "") + explain(reason).advice;
}

function item({ kind, fromUs, title, note, advice }) {
  return html(
    "li",
    { title: advice },
    swatch(kind),
    html("strong", title),
    html("time", timeOfDay(fromUs)),
    html("p.note", note),
  );
}

function ofStretch({ status, reason, usable, fromUs, untilUs, answers }) {
  const length = duration(untilUs - fromUs);
  if (status === "gap") {
    const note = "The last answer expired before another reached this page.";
    return { kind: status, fromUs, title: `No answer for ${length}`, note };
  }
  const { title, meaning } = explain(reason);
  const advice = adviceOn(answers.at(-1));
  const note = missingDuring(answers) ?? meaning;
  const ending = usable ? ", and tolerated" : "";
  return { kind: status, fromUs, title: `${title} for ${length}${ending}`, note, advice };
}

function missingDuring(answers) {
  const worst = answers.reduce((a, b) => ((b.missing ?? 0) >= (a.missing ?? 0) ? b : a));
  const fewest = Math.min(...answers.map(({ missing = 0 }) => missing));
  if (!worst.missing) {
    return null;
  } else if (fewest === worst.missing) {
    return `Missing: ${whoIsMissing(worst)}`;
  }
  const counts = `${fixed(fewest)} to ${fixed(worst.missing)}`;
  return `Missing: ${counts} at a time. At ${timeOfDay(worst.timestamp_us)}: ${whoIsMissing(worst)}`;
}

function ofSpike(notice, unit) {
  const { source, from_us: fromUs, alert } = notice;
  const note = `Announced by ${source} without waiting for the beat.${alert ? " It fired the alert." : ""}`;
  return { kind: "spike", fromUs, title: `Spike to ${withUnit(claimOf(notice), unit)}`, note };
}
