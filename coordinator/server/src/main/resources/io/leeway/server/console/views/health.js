// The cluster's own processes: which are up, which may be restarted, and when their keys expire.

import { html } from "../ui/dom.js";
import { compareNames, duration, fixed, percent, timeOfDay } from "../ui/format.js";
import { badge, consoleLink, empty, table } from "../ui/parts.js";

const RELAYS_SHOWN = 100;
const SENTENCES_SHOWN = 8;

/** The coordinator warns of a key from then on. */
const SOON_US = 30 * 86_400e6;

const TONES = { up: "bounded", standby: "quiet", starting: "quiet", unknown: "widened" };
const KEYS = { authority: "authority", certificate: "certificate", zone_key: "zone key" };
const SHED_RANKS = {
  questions: "questions",
  unwatched: "unwatched queries",
  watched: "watched queries",
  critical: "alerts and controllers' queries",
};

export function healthCard({
  healthy,
  ready,
  problem,
  problems,
  warnings,
  now_us: nowUs,
  isOverdue,
}) {
  const well = isOverdue ? badge("quiet", "out of date") : badge("bounded", "healthy");
  const sentences = (tone, all) => [
    all.slice(0, SENTENCES_SHOWN).map((text) => html(`p.warning.${tone}`, text)),
    all.length > SENTENCES_SHOWN && html("p.note", `and ${all.length - SENTENCES_SHOWN} more`),
  ];
  return html(
    "section.card.health",
    html(
      "div.toolbar",
      html("h2", "Health ", healthy ? well : badge("unavailable", "at risk")),
      html(
        "span.note",
        `As of ${timeOfDay(nowUs)}. Restart one process at a time, and look again.`,
      ),
    ),
    sentences("unavailable", ready ? problems : [problem, ...problems]),
    sentences("widened", warnings),
  );
}

export function catalogCard(status) {
  const row = (member) => [html("strong", member.name), stateOf(member), ...care(member, status)];
  const rows = withRole(status, "catalog").map(row);
  return card("Catalog members", table(["Address", "State", "Restart", "Keys"], rows));
}

export function coordinatorsCard(status) {
  const processes = withRole(status, "coordinator");
  const row = (one) => {
    const process = processes.find(({ name }) => name === one.id) ?? { state: "unknown" };
    return [
      html("strong", one.id === status.coordinator ? `${one.id} (this one)` : consoleLink(one)),
      one.draining && one.reachable ? badge("widened", "draining") : stateOf(process),
      ...care(process, status),
      fixed(one.zones),
      fixed(one.sources),
      one.headroom_percent == null ? "–" : `${one.headroom_percent}%`,
    ];
  };
  const headings = ["Id", "State", "Restart", "Keys", "#Zones", "#Sources", "#Headroom"];
  return card("Coordinators", table(headings, status.coordinators.map(row)));
}

/** The time that the coordinators have left, what they shed, and how full each budget is. */
export function loadCard({ load: { headroom_percent: headroom, shed, budgets } }) {
  const row = ({ name, token, server, used, limit }) => [
    html("strong", name),
    token || server,
    fixed(used),
    fixed(limit),
    percent(used / limit),
  ];
  const ranks = Object.entries(SHED_RANKS).filter(([rank]) => shed[rank] > 0);
  const given = ranks.map(([rank, words]) => `${fixed(shed[rank])} ${words}`).join(", ");
  return card(
    "Load",
    table(["Budget", "Used most by", "#Used", "#Limit", "#Share"], budgets.map(row)),
    `${headroom}% of headroom at the busiest coordinator. Shed: ${given || "nothing"}.`,
  );
}

/** Of one zone, or of all. Zones that have a relay in trouble come first. */
export function relaysCard(status, zone) {
  const relays = withRole(status, "relay").filter((relay) => !zone || relay.zone === zone);
  const troubled = zonesShortOfRelays(status);
  relays.sort(
    (a, b) => troubled.has(b.zone) - troubled.has(a.zone) || compareNames(a.name, b.name),
  );
  const row = (relay) => [html("strong", relay.name), stateOf(relay), ...care(relay, status)];
  const rows = relays.slice(0, RELAYS_SHOWN).map(row);
  return card(
    zone ? `Relays of ${zone}` : "Relays",
    rows.length > 0
      ? html("div.scrolling", table(["Zone and id", "State", "Restart", "Keys"], rows))
      : empty("No relays", "None has connected."),
    relays.length > RELAYS_SHOWN && `The first ${RELAYS_SHOWN} of ${fixed(relays.length)}.`,
  );
}

/** The names of the zones of which some relay is neither active nor standing by. */
export function zonesShortOfRelays(status) {
  const lost = withRole(status, "relay").filter(({ state }) => !["up", "standby"].includes(state));
  return new Set(lost.map(({ zone }) => zone));
}

function withRole({ processes }, wanted) {
  return processes.filter(({ role }) => role === wanted);
}

function card(title, content, note) {
  return html(
    "section.card.processes",
    html("div.toolbar", html("h2", title), html("span.note", note)),
    content,
  );
}

function stateOf({ state }) {
  return badge(TONES[state] ?? "unavailable", state);
}

function care({ state, safe_to_restart: isSafe, reason, expires_us: expiries = {} }, status) {
  // A process that seems down may only be out of this coordinator's reach.
  const warning = state === "down" ? "start it, unless it is running" : "not safe";
  const safe = status.isOverdue ? "not known" : "safe";
  const restart = isSafe ? safe : [html("span.unsafe", warning), html("p.note", reason)];
  return [restart, keys(expiries, status.now_us)];
}

/** The key that expires first. The others are in its tooltip. */
function keys(expiries, nowUs) {
  const all = Object.entries(expiries).sort(([, a], [, b]) => a - b);
  if (all.length === 0) {
    return html("span.note", "–");
  }
  const [kind, atUs] = all[0];
  const leftUs = atUs - nowUs;
  const text = `${KEYS[kind]} ${leftUs > 0 ? `expires in ${duration(leftUs)}` : "has expired"}`;
  const title = all.map(([key, us]) => `${KEYS[key]}: ${new Date(us / 1000).toLocaleString()}`);
  return html(leftUs < SOON_US ? "span.unsafe" : "span.note", { title: title.join("\n") }, text);
}
