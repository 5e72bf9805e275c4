// The large chart, with its legend, its choice of window, and a readout under the pointer.

import { pointerIn } from "../charts/chart.js";
import { byId, html, show } from "../ui/dom.js";
import { span, timeOfDay, withUnit } from "../ui/format.js";
import { legend, swatch } from "../ui/parts.js";
import { explain } from "../ui/reasons.js";
import { coverageOf, statusOf, valueOf } from "./answer.js";
import { windowChoice } from "./query-chart.js";

const KEYS = {
  bounded: "Bounded",
  widened: "Widened",
  reported: "Those that reported",
  unavailable: "Unavailable",
  gap: "No answer",
  spike: "Spike",
  estimate: "Estimate",
};
const GROUP_KEYS = {
  solid: "Bounded",
  dashed: "Widened: all, or those that reported",
  unavailable: "Unavailable",
  gap: "No answer",
};

/** `drawn` is what `QueryChart.draw` returns. */
export function drawBandPanel({ chart, shown, groups, threshold }, unit) {
  const timeUs = pointerIn(byId("band"))?.x;
  const pointedAt = answerAt(shown, timeUs);
  const keys = {
    ...(groups.length > 0 ? GROUP_KEYS : KEYS),
    ...(threshold !== undefined && { threshold: "Threshold" }),
  };
  const readoutOf = (answer) =>
    groups.length > 0 ? groupsReadout(answer, groups, unit) : readout(answer, unit);
  show(byId("band"), chart);
  show(byId("band-foot"), pointedAt ? readoutOf(pointedAt) : legend(keys), windowChoice());
}

export function answerAt({ stretches }, timeUs) {
  const stretch = stretches.find((one) => one.fromUs <= timeUs && timeUs < one.untilUs);
  return stretch?.answers.findLast((answer) => answer.timestamp_us <= timeUs);
}

function readout(answer, unit) {
  return html(
    "p.readout",
    html("strong", timeOfDay(answer.timestamp_us)),
    statusOf(answer),
    "lo" in answer && html("span", withUnit(span(answer), unit)),
    answer.reported && html("span", `reported ${withUnit(span(answer.reported), unit)}`),
    answer.missing > 0 && html("span", coverageOf(answer)),
    answer.reason && html("span", explain(answer.reason).title),
  );
}

function groupsReadout({ timestamp_us: timeUs }, groups, unit) {
  const item = (group) =>
    html("span", swatch(group.colour), " ", valueOf(answerAt(group, timeUs), unit));
  return html("p.readout", html("strong", timeOfDay(timeUs)), groups.map(item));
}
