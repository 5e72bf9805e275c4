// The cluster's health, and its zones and sources.

import { sequenceOf, write } from "../data/api.js";
import { Poll } from "../data/poll.js";
import { byId, html, show } from "../ui/dom.js";
import { compareNames, fixed, labelsText } from "../ui/format.js";
import { badge, empty, legend, table } from "../ui/parts.js";
import { linkTo } from "../ui/route.js";
import { absences } from "./absences.js";
import { confirm } from "./confirmation.js";
import {
  catalogCard,
  coordinatorsCard,
  healthCard,
  loadCard,
  relaysCard,
  zonesShortOfRelays,
} from "./health.js";

const SOURCES_EVERY_MS = 2000;
const SOURCES_SHOWN = 100;

export class ClusterPage {
  #data;
  #sources = new Poll(SOURCES_EVERY_MS);
  #maintenance = new Poll(SOURCES_EVERY_MS);

  constructor(data) {
    this.#data = data;
  }

  /** With a zone, its sources are listed. Without, the silent ones of all zones are. */
  draw(zone) {
    const status = this.#data.watch.state === "live" && this.#data.cluster.status;
    const health = { ...status, isOverdue: this.#data.cluster.isOverdue };
    show(
      byId("cluster-page"),
      status
        ? [
            healthCard(health),
            html("div.pair", catalogCard(health), coordinatorsCard(health)),
            html("div.pair", relaysCard(health, zone), this.#sourcesCard(zone)),
            loadCard(status),
            absences(status, this.#windows(status)),
            zones(status, zone),
          ]
        : html("section.card", empty("Not connected", "The cluster's state is not known.")),
    );
    return [];
  }

  #windows(status) {
    return status.sources_in_maintenance > 0 ? this.#maintenance.read("v1/maintenance") : null;
  }

  #sourcesCard(zone) {
    const which = zone ? { zone } : { silent: true };
    const parameters = new URLSearchParams({ ...which, limit: SOURCES_SHOWN });
    const page = this.#sources.read(`v1/sources?${parameters}`);
    const more =
      page?.total > SOURCES_SHOWN && `The first ${SOURCES_SHOWN} of ${fixed(page.total)}.`;
    return html(
      "section.card.sources",
      html(
        "div.toolbar",
        html("h2", zone ? `Sources in ${zone}` : "Silent sources"),
        html(
          "span.note",
          more,
          " ",
          zone && html("a", { href: linkTo("cluster") }, "Show the silent"),
        ),
      ),
      page ? sources(page, zone) : html("p.note", this.#sources.problem ?? "Loading"),
    );
  }
}

function sources(page, zone) {
  const list = page.sources;
  if (list.length === 0) {
    return zone
      ? empty("No sources", "None is enrolled in this zone.")
      : empty("None", "Every source that is not in maintenance reported at the last beat.");
  }
  const row = (source) => [
    html("strong", source.id),
    sourceState(source),
    html("span.note", zone ? "" : `${source.zone}: `, labelsText(source)),
    source.silent &&
      source.enrolled &&
      html(
        "button",
        { type: "button", onclick: () => retire(source.id, sequenceOf(page)) },
        "Retire",
      ),
  ];
  return html("div.scrolling", table(["Id", "State", "Labels", "#"], list.map(row)));
}

function sourceState({ silent, enrolled, maintenance_until_us: untilUs }) {
  if (untilUs) {
    return badge("quiet", "maintenance");
  } else if (!silent) {
    return badge("bounded", "reporting");
  }
  return badge("widened", enrolled ? "silent" : "not enrolled");
}

function retire(id, sequence) {
  confirm(
    `Retire ${id}?`,
    "It will count in no query. Do this only if the server is gone: while it runs, answers " +
      "would be bounded without it.",
    "Retire",
    () => write("DELETE", `v1/sources/${encodeURIComponent(id)}`, undefined, sequence),
  );
}

/** Those in trouble come first. */
function zones(status, chosen) {
  const silentShare = (zone) => zone.silent / Math.max(1, zone.sources);
  const ordered = status.zones.toSorted(
    (a, b) => silentShare(b) - silentShare(a) || compareNames(a.name, b.name),
  );
  const short = zonesShortOfRelays(status);
  const tile = (zone) =>
    html(
      `a.zone.${toneOf(zone)}`,
      { href: linkTo("cluster", zone.name), "aria-current": zone.name === chosen && "true" },
      html("strong", zone.name),
      html("span", zone.owner ?? "no owner"),
      html(
        "small",
        zone.silent > 0 && `${fixed(zone.silent)} silent of `,
        fixed(zone.sources),
        " sources",
        short.has(zone.name) && html("span.unsafe", "; short of a relay"),
      ),
    );
  return html(
    "section.card",
    html(
      "div.toolbar",
      html("h2", "Zones and their owners"),
      legend({ bounded: "All reporting", widened: "Some silent", unavailable: "All silent" }),
    ),
    ordered.length > 0
      ? html("div.zones", ordered.map(tile))
      : empty("No zones yet", "Start a relay and an agent. The agent enrols itself."),
  );
}

function toneOf({ sources: all, silent }) {
  if (silent === 0) {
    return "bounded";
  }
  return silent < all ? "widened" : "unavailable";
}
