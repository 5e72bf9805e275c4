// How one answer, or one group of it, is put into words, in the list and in the detail alike.

import { groupsOf } from "../data/group-timelines.js";
import { html } from "../ui/dom.js";
import {
  counted,
  fixed,
  labelsText,
  middleAndMargin,
  partOfTime,
  percent,
  span,
} from "../ui/format.js";
import { badge } from "../ui/parts.js";

export const DRAW_EVERY_MS = 200;

/** The answer that will still be current when the page is next drawn, or null. */
export function currentAnswer(watch, timeline) {
  const answer = watch.current(timeline, DRAW_EVERY_MS);
  return answer && afterSpikes(answer, timeline.spikes);
}

/** The groups of that answer, or none. */
export function currentGroups(watch, timeline) {
  const spikesOf = ({ name }) => timeline.spikes.filter((notice) => labelsText(notice) === name);
  return groupsOf(currentAnswer(watch, timeline)).map((group) =>
    group.alert ? afterSpikes(group, spikesOf(group)) : group,
  );
}

function afterSpikes(answer, spikes) {
  const fires = (notice) => notice.alert && notice.from_us > answer.timestamp_us;
  return answer.alert && spikes.some(fires) ? { ...answer, alert: "firing" } : answer;
}

export function statusOf(answer) {
  if (!answer) {
    return html("span.badges", badge("quiet", "no current answer"));
  }
  const alert = answer.alert_on === "reported" ? `${answer.alert} on reported` : answer.alert;
  return html(
    "span.badges",
    alert && badge(answer.alert, alert),
    badge(answer.status),
    answer.status === "widened" && answer.act_on && badge("usable"),
    unseenBadge(answer),
  );
}

/** It goes with the status, since "bounded" is only of the part of a window that was seen. */
function unseenBadge(answer) {
  const { length_us: lengthUs, missing_us: missingUs, early_us: earlyUs } = answer.window ?? {};
  const unseenUs = missingUs + earlyUs;
  const most = answer.labels || answer.groups ? "up to " : "";
  return (
    unseenUs > 0 &&
    html(
      "span.badge.widened",
      { title: `Window ${unseenOf(answer)}` },
      `${most}${shareOf(unseenUs, lengthUs)} unseen`,
    )
  );
}

function shareOf(part, whole) {
  const share = part / whole;
  return share > 0.99 && share < 1 ? "99+%" : percent(share);
}

/** Such as "599 of 600 (99.8%)". The share is rounded down, so only all of them make 100%. */
export function coverageOf({ members, missing, excluded, partial }) {
  if (members === 0 && !excluded) {
    return "–";
  }
  const count = `${fixed(members - missing)} of ${fixed(members)}`;
  const share = Math.floor((1000 * (members - missing)) / members) / 10;
  const coverage = missing === 0 ? count : `${count} (${fixed(share, 1)}%)`;
  return [
    coverage,
    partial && `${fixed(partial)} with partial windows`,
    excluded && `${fixed(excluded)} in maintenance or without the metric`,
  ]
    .filter(Boolean)
    .join("; ");
}

/** What a window over answers lacks, such as "of 1 h: 3 min missing". Empty if that is nothing. */
export function unseenOf({ window, labels, groups }) {
  const lacks = [
    [window?.missing_us, "missing"],
    [window?.incomplete_us, "without some servers"],
    [window?.undefined_us, "undefined"],
    [window?.early_us, "before its first step"],
  ]
    .filter(([timeUs]) => timeUs > 0)
    .map(([timeUs, what]) => `${partOfTime(timeUs)} ${what}`);
  const whose = labels || groups ? ", in the group that lacks most" : "";
  return lacks.length ? `of ${partOfTime(window.length_us)}: ${lacks.join(", ")}${whose}` : "";
}

/** The middle of a widened interval is not an estimate of anything, so only its ends are given. */
export function valueOf(answer, unit) {
  const unitText = unit && html("small", unit === "%" ? unit : ` ${unit}`);
  if (answer?.groups) {
    const cut = answer.groups_cut && html("small", " listed, and more may be left out");
    return html("span.value", counted(answer.groups.length, "group"), cut);
  } else if (answer?.ranking) {
    return html("span.value", answer.ranking[0].source, html("small", " listed first"));
  } else if (answer?.lo === undefined) {
    return html("span.value", "–");
  } else if (answer.reported && (answer.act_on === "reported" || answer.lo === -Infinity)) {
    return html("span.value", span(answer.reported), unitText, html("small", " reported"));
  } else if (answer.status !== "bounded" || isFewWholeNumbers(answer)) {
    return html("span.value", span(answer), unitText);
  }
  const { middle, margin } = middleAndMargin(answer);
  const marginText = html("small", ` ± ${margin}`);
  // A margin followed by a percent sign would be read as a share of the value.
  return html("span.value", middle, unit === "%" ? [unitText, marginText] : [marginText, unitText]);
}

/** A count reads better as "42 to 43", and a whole middle would take a margin beyond the bound. */
function isFewWholeNumbers({ lo, hi }) {
  return lo === hi || (Number.isInteger(lo) && Number.isInteger(hi) && hi - lo < 100);
}
