// The large band, with its legend, its choice of window, and a readout under the pointer.

import { bandChart, recent } from "../charts/band.js";
import { Frame } from "../charts/frame.js";
import { nowUs } from "../data/clock.js";
import { byId, html, show } from "../ui/dom.js";
import { span, timeOfDay, withUnit } from "../ui/format.js";
import { choice, legend } from "../ui/parts.js";
import { explain } from "../ui/reasons.js";
import { coverageOf, statusOf } from "./answer.js";

const WINDOWS = [
  [120e6, "2 min"],
  [300e6, "5 min"],
  [900e6, "15 min"],
];
const KEYS = {
  bounded: "Bounded",
  widened: "Widened",
  reported: "Those that reported",
  unavailable: "Unavailable",
  gap: "No answer",
  spike: "Spike",
  estimate: "Estimate",
};

export class BandPanel {
  #chart = byId("band");
  #windowUs = WINDOWS[0][0];
  #pointerX = null;

  constructor() {
    this.#chart.addEventListener("pointerleave", () => (this.#pointerX = null));
    this.#chart.addEventListener("pointermove", (event) => {
      this.#pointerX = event.clientX - this.#chart.getBoundingClientRect().left;
    });
  }

  /** Returns the part of the timeline that was drawn. Only an alert has a threshold. */
  draw(timeline, unit, threshold) {
    const shown = { ...recent(timeline, this.#windowUs, nowUs()), threshold };
    const frame = new Frame(this.#chart);
    const pointedAt = this.#pointedAt(frame, shown);
    show(this.#chart, timeline.answers.length > 0 && bandChart(frame, shown, pointedAt));
    show(
      byId("band-foot"),
      pointedAt ? readout(pointedAt, unit) : legend(KEYS),
      choice(WINDOWS, this.#windowUs, (windowUs) => (this.#windowUs = windowUs)),
    );
    return shown;
  }

  #pointedAt(frame, { fromUs, untilUs, stretches }) {
    if (this.#pointerX === null) {
      return null;
    }
    const timeUs = fromUs + (frame.plotX(this.#pointerX) / frame.width) * (untilUs - fromUs);
    const stretch = stretches.find((one) => one.fromUs <= timeUs && timeUs < one.untilUs);
    return stretch?.answers.findLast((answer) => answer.timestamp_us <= timeUs);
  }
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
