// What this coordinator receives, against what it would if its sources streamed every change.

import { percentChart } from "../charts/lines.js";
import { nowUs } from "../data/clock.js";
import { floorOf } from "../data/cluster.js";
import { byId, html, show } from "../ui/dom.js";
import { brief, counted, duration, fixed, percent } from "../ui/format.js";
import { empty, legend, table } from "../ui/parts.js";

export class TrafficPage {
  #data;

  constructor(data) {
    this.#data = data;
    const changes = byId("changes");
    changes.value = data.cluster.changesPerSecond;
    changes.addEventListener("input", () => {
      if (changes.valueAsNumber > 0) {
        data.cluster.changesPerSecond = changes.valueAsNumber;
      }
    });
  }

  draw() {
    const { cluster, watch } = this.#data;
    const name = cluster.lastStatus?.coordinator ?? "this coordinator";
    const rates = cluster.rates.filter((rate) => rate.sources > 0);
    const latest = watch.state === "live" && cluster.rate;
    show(
      byId("traffic-head"),
      html("h2", "Messages against streaming"),
      html("p.note", `For the zones that ${name} owns, on a logarithmic scale.`),
    );
    show(byId("traffic-chart"), rates.length > 0 ? this.#chart(rates) : nothingYet(latest));
    show(
      byId("traffic-foot"),
      legend({
        streaming: "Streaming",
        floor: "The sources' floor",
        reports: "Reports in",
        messages: "Messages in",
      }),
    );
    byId("traffic-table").hidden = !latest?.sources;
    show(byId("traffic-table"), latest?.sources > 0 && this.#figures(latest, name));
    return [];
  }

  #chart(rates) {
    const share = (perSecond, rate) => (100 * perSecond) / this.#data.cluster.streaming(rate);
    const series = [
      { colour: "text", percentAt: () => 100 },
      { colour: "muted", dashed: true, percentAt: (rate) => share(floorOf(rate), rate) },
      { colour: "teal", percentAt: (rate) => share(rate.reports, rate) },
      { colour: "blue", percentAt: (rate) => share(rate.messages, rate) },
    ];
    return percentChart(rates, series, nowUs());
  }

  #figures(rate, name) {
    const { cluster } = this.#data;
    const streaming = cluster.streaming(rate);
    const row = (title, perSecond, meaning) => [
      html("strong", title),
      fixed(perSecond),
      percent(perSecond / streaming),
      html("span.note", meaning),
    ];
    return table(
      ["Now", "#A second", "#Of streaming", "What it counts"],
      [
        row(
          "Streaming",
          streaming,
          `Assumed: ${counted(rate.sources, "source")}, each sending every change, ` +
            `${cluster.changesPerSecond} times a second.`,
        ),
        row(
          "The sources' floor",
          floorOf(rate),
          `Calculated: to keep its lease, each source speaks to its relay every ` +
            `${duration(rate.beatUs)}. Retries and probes come on top.`,
        ),
        row(
          "Reports in",
          rate.reports,
          "Measured: each message, plus each value inside it, so that batching hides nothing.",
        ),
        row(
          "Messages in",
          rate.messages,
          `Measured: all that ${name} receives from relays, agents and other coordinators, ` +
            `${brief(rate.bytes / 1000)} kB a second.`,
        ),
      ],
    );
  }
}

function nothingYet(latest) {
  return latest
    ? empty("This coordinator owns no sources", "Open the console of one that does.")
    : empty("Measuring", "A rate takes two beats. The chart grows while this tab is open.");
}
