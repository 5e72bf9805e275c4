// The stretches that were not bounded or have no record, and then the spikes, each newest first.

import { html } from "../ui/dom.js";
import { claimOf, counted, duration, fixed, timeOfDay, withUnit } from "../ui/format.js";
import { empty, swatch } from "../ui/parts.js";
import { explain } from "../ui/reasons.js";

const SPIKES_SHOWN = 30;
const NAMES_SHOWN = 20;

export function incidents({ stretches, spikes }, unit) {
  const troubled = stretches.filter(({ status }) => status !== "bounded").toReversed();
  const newest = spikes.toSorted((a, b) => b.from_us - a.from_us).slice(0, SPIKES_SHOWN);
  const items = [...troubled.map(ofStretch), ...newest.map((notice) => ofSpike(notice, unit))];
  const unlisted = spikes.length - newest.length;
  const ofSpikes = "Spikes are known only from when the query came into view.";
  const cut =
    unlisted > 0 &&
    ` At least ${counted(unlisted, "earlier spike is", "earlier spikes are")} not listed.`;
  return [
    html("h2", "Widened stretches and spikes"),
    items.length > 0
      ? [html("ol.incidents", items.map(item)), html("p.note", ofSpikes, cut)]
      : empty("None in this window", ofSpikes),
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
export function adviceOn({ reason, act_on: actOn, missing_reasons: parts }) {
  if (reason === "window_incomplete" && actOn) {
    return "Nothing. The query tolerates what those steps lack.";
  }
  const concerned = parts?.find((part) => part.reason === reason);
  return (concerned ? `For ${whoIsMissing(concerned)}: ` : "") + explain(reason).advice;
}

function item({ kind, time, title, note, advice }) {
  return html(
    "li",
    { title: advice },
    swatch(kind),
    html("strong", title),
    html("time", time),
    html("p.note", note),
  );
}

function ofStretch({ status, reason, usable, followsGap, fromUs, untilUs, answers }) {
  if (fromUs === -Infinity) {
    const note =
      "Anything may have happened. If the query was changed then, its earlier answers are in its history.";
    return { kind: status, title: `No record before ${timeOfDay(untilUs)}`, note };
  }
  const length = (followsGap ? "at least " : "") + duration(untilUs - fromUs);
  const time = (followsGap ? "by " : "") + timeOfDay(fromUs);
  if (status === "gap") {
    const note = "The last answer expired before another reached this page.";
    return { kind: status, time, title: `No answer for ${length}`, note };
  }
  const { title, meaning } = explain(reason);
  const advice = adviceOn(answers.at(-1));
  const note = missingDuring(answers) ?? meaning;
  const ending = usable ? ", and tolerated" : "";
  return { kind: status, time, title: `${title} for ${length}${ending}`, note, advice };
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
  return {
    kind: "spike",
    time: timeOfDay(fromUs),
    title: `Spike to ${withUnit(claimOf(notice), unit)}`,
    note,
  };
}
