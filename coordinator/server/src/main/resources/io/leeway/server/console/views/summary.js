// The four figures at the top of every page.

import { floorOf } from "../data/cluster.js";
import { byId, show } from "../ui/dom.js";
import { counted, fixed, percent } from "../ui/format.js";
import { stat } from "../ui/parts.js";

export function drawSummary({ catalog, cluster, watch }) {
  const status = watch.state === "live" && cluster.status;
  const rate = status && cluster.rate;
  const orUnknown = (figure) => figure || ["–", ""];
  show(
    byId("summary"),
    stat(
      "Usable answers",
      ...orUnknown(status && catalog.queries && answers(status, catalog.rankingCount)),
    ),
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

/** The coordinator counts every ranking of an alert's servers as usable. */
function answers({ queries, usable_answers: usable, answers: kinds }, rankings) {
  const ofUsers = (count) => fixed(Math.max(0, count - rankings));
  const { bounded, widened, unavailable } = kinds;
  const own = rankings > 0 ? `, with ${fixed(rankings)} of Leeway's own` : "";
  return [
    `${ofUsers(usable)} of ${ofUsers(queries)}`,
    `${fixed(bounded)} bounded, ${fixed(widened)} widened, ${fixed(unavailable)} unavailable${own}`,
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

/** Without the catalog every coordinator is unhealthy, and yet they can vouch for each other. */
function coordinators({ coordinator: self, ready, coordinators: all, processes }) {
  const stateOf = (id) =>
    processes.find(({ role, name }) => role === "coordinator" && name === id)?.state;
  const lacksCatalog = ready && stateOf(self) === "unhealthy";
  const counts = (state) => state === "up" || (lacksCatalog && state === "unhealthy");
  const others = all
    .filter(({ id, draining }) => draining || !counts(stateOf(id)))
    .map(({ id }) => id);
  const notes = [
    lacksCatalog && "the catalog is out of reach",
    others.length > 0 && `not serving: ${others.join(", ")}`,
  ];
  return [
    `${all.length - others.length} of ${all.length}`,
    notes.filter(Boolean).join("; ") || "all serving",
  ];
}

function traffic(rate, cluster) {
  const share = (perSecond) => percent(perSecond / cluster.streaming(rate));
  return [
    `${share(rate.reports)} in reports`,
    `${share(rate.messages)} in messages; sources send at least ${share(floorOf(rate))}`,
  ];
}
