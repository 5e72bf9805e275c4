// The four figures at the top of every page.

import { floorOf } from "../data/cluster.js";
import { byId, show } from "../ui/dom.js";
import { counted, fixed, percent } from "../ui/format.js";
import { stat } from "../ui/parts.js";

export function drawSummary({ cluster, watch }) {
  const status = watch.state === "live" && cluster.status;
  const rate = status && cluster.rate;
  const orUnknown = (figure) => figure || ["–", ""];
  show(
    byId("summary"),
    stat("Usable answers", ...orUnknown(status && answers(status))),
    stat("Sources reporting", ...orUnknown(status && sources(status))),
    stat("Coordinators", ...orUnknown(status && coordinators(status))),
    stat(
      status
        ? `Traffic into ${status.coordinator}, against streaming`
        : "Traffic against streaming",
      ...orUnknown(rate?.sources && traffic(rate, cluster)),
    ),
  );
}

function answers({ queries, usable_answers: usable, answers: { bounded, widened, unavailable } }) {
  return [
    `${fixed(usable)} of ${fixed(queries)}`,
    `${fixed(bounded)} bounded, ${fixed(widened)} widened, ${fixed(unavailable)} unavailable`,
  ];
}

function sources({ sources: all, silent_sources: silent, sources_in_maintenance: out, zones }) {
  return [
    `${fixed(all - out - silent)} of ${fixed(all - out)}`,
    out > 0
      ? `${fixed(silent)} silent; ${fixed(out)} more in maintenance`
      : `${fixed(silent)} silent, in a fleet of ${counted(zones.length, "zone")}`,
  ];
}

function coordinators({ coordinators: all, processes }) {
  const up = processes.filter(({ role, state }) => role === "coordinator" && state === "up");
  const working = all.filter(({ id, draining }) => !draining && up.some(({ name }) => name === id));
  const others = all.filter((one) => !working.includes(one)).map(({ id }) => id);
  return [
    `${working.length} of ${all.length}`,
    others.length > 0 ? `not serving: ${others.join(", ")}` : "all serving",
  ];
}

function traffic(rate, cluster) {
  const share = (perSecond) => percent(perSecond / cluster.streaming(rate));
  return [
    `${share(rate.reports)} in reports`,
    `${share(rate.messages)} in messages; sources send at least ${share(floorOf(rate))}`,
  ];
}
