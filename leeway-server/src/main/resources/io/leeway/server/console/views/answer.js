// How one answer is put into words, in the list and in the detail alike.

import { html } from "../ui/dom.js";
import { middleAndMargin, span } from "../ui/format.js";
import { badge } from "../ui/parts.js";

export const DRAW_EVERY_MS = 200;

/** The answer that will still be current when the page is next drawn, or null. */
export function currentAnswer(watch, query) {
  return watch.current(query.id, DRAW_EVERY_MS);
}

export function statusOf(answer) {
  return answer ? badge(answer.status) : badge("quiet", "no current answer");
}

/** The middle of a widened interval is not an estimate of anything, so only its ends are given. */
export function valueOf(answer, unit) {
  const unitText = unit && html("small", unit === "%" ? unit : ` ${unit}`);
  if (answer?.lo === undefined) {
    return html("span.value", "–");
  } else if (answer.status !== "bounded" || answer.lo === answer.hi) {
    return html("span.value", span(answer), unitText);
  }
  const { middle, margin } = middleAndMargin(answer);
  return html("span.value", middle, html("small", ` ± ${margin}`), unitText);
}
