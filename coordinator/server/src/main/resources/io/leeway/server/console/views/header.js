// The top bar, and the banner that appears when the page cannot be trusted to be live.

import { token } from "../data/api.js";
import { board } from "../data/board.js";
import { Poll } from "../data/poll.js";
import { byId, html, show } from "../ui/dom.js";
import { badge, consoleLink } from "../ui/parts.js";
import { linkTo, PAGES } from "../ui/route.js";
import { alertCounts } from "./alerts-page.js";

const COUNTS_EVERY_MS = 1800;

const alerts = new Poll(COUNTS_EVERY_MS);

export function drawHeader({ cluster, watch }, page) {
  const counts = watch.state === "live" ? countsOfTabs(cluster) : {};
  const tab = ([name, label]) => {
    const href = name === "board" ? board.link() : linkTo(name);
    return html("a", { href, "aria-current": name === page && "page" }, label, counts[name]);
  };
  const lost = watch.state === "lost" && !token.refused;
  document.body.classList.toggle("lost", lost);
  show(byId("pages"), Object.entries(PAGES).map(tab));
  show(
    byId("connection"),
    connection(watch.state, cluster.lastStatus),
    token.get() && html("button", { type: "button", onclick: signOut }, "Sign out"),
  );
  show(byId("banner"), lost ? lostBanner(cluster.lastStatus) : unfitBanner(cluster.status));
}

export function drawBug(bug) {
  show(
    byId("banner"),
    html(
      "p.banner.unavailable",
      html("strong", "The console has a bug."),
      ` Please report it: ${bug}`,
    ),
  );
}

/** A tab with no badge says that all is well, so one that cannot tell has a badge too. */
function countsOfTabs({ status, isOverdue }) {
  const reply = alerts.read("v1/alerts?limit=0");
  const notKnown = () => badge("quiet", "not known");
  const isAtRisk = status?.problems.length > 0;
  return {
    alerts: reply ? alertCounts(reply) : notKnown(),
    cluster: isAtRisk ? badge("unavailable", "at risk") : (!status || isOverdue) && notKnown(),
  };
}

function connection(state, status) {
  if (token.refused) {
    return badge("quiet", "Not signed in");
  } else if (state === "lost") {
    return badge("unavailable", "Connection lost");
  } else if (state === "connecting" || !status) {
    return badge("quiet", "Connecting");
  }
  return status.ready
    ? badge("bounded", `Live from ${status.coordinator}`)
    : badge("widened", `${status.coordinator} is not healthy`);
}

function lostBanner(status) {
  return html(
    "p.banner.unavailable",
    html("strong", `Lost the connection to ${status?.coordinator ?? "the coordinator"}.`),
    " Nothing on this page is current. Trying again.",
    elsewhere(status),
  );
}

function unfitBanner(status) {
  return (
    status?.ready === false &&
    html(
      "p.banner.widened",
      html("strong", `${status.coordinator} is not fit to serve clients:`),
      ` ${status.problem}.`,
      elsewhere(status),
    )
  );
}

function elsewhere(status) {
  const others = status?.coordinators.filter(({ id }) => id !== status.coordinator) ?? [];
  const links = others.map((other, index) => [index > 0 && " or ", consoleLink(other)]);
  return others.length > 0 && [" You can open the console of ", links, "."];
}

function signOut() {
  token.forget();
  location.reload();
}
