// The console. data/ keeps what the coordinator has said, and views/ draws it afresh several times a
// second, so that an answer leaves the screen when it expires whether or not anything else happens.

import { Catalog } from "./data/catalog.js";
import { Cluster } from "./data/cluster.js";
import { Watch } from "./data/watch.js";
import { byId } from "./ui/dom.js";
import { currentRoute } from "./ui/route.js";
import { AlertsPage } from "./views/alerts-page.js";
import { DRAW_EVERY_MS } from "./views/answer.js";
import { AskPage } from "./views/ask-page.js";
import { BoardPage } from "./views/board-page.js";
import { ClusterPage } from "./views/cluster-page.js";
import { drawBug, drawHeader } from "./views/header.js";
import { HistoryPage } from "./views/history-page.js";
import { QueriesPage } from "./views/queries-page.js";
import { SignIn } from "./views/sign-in.js";
import { drawSummary } from "./views/summary.js";
import { TrafficPage } from "./views/traffic-page.js";

const catalog = new Catalog();
const cluster = new Cluster();
const watch = new Watch(catalog);
const data = { catalog, cluster, watch };

const signIn = new SignIn();

/** Each has `draw(...subjects)`, which returns the ids of the queries that it showed. */
const pages = {
  queries: new QueriesPage(data),
  ask: new AskPage(data),
  alerts: new AlertsPage(data),
  history: new HistoryPage(data),
  board: new BoardPage(data),
  traffic: new TrafficPage(data),
  cluster: new ClusterPage(data),
};

/** A drawing that failed half way would leave old answers standing, so the page is hidden instead. */
function draw() {
  const main = document.querySelector("main");
  try {
    main.hidden = false;
    drawAll();
  } catch (bug) {
    main.hidden = true;
    drawBug(bug);
    throw bug;
  }
}

function drawAll() {
  const { page, subjects } = currentRoute();
  for (const name of Object.keys(pages)) {
    byId(`${name}-page`).hidden = name !== page;
  }
  catalog.maybeRefresh(cluster.status?.queries);
  signIn.draw();
  drawHeader(data, page);
  drawSummary(data);
  watch.follow(pages[page].draw(...subjects));
}

let frame;

function drawSoon() {
  cancelAnimationFrame(frame);
  frame = requestAnimationFrame(draw);
}

for (const event of ["hashchange", "resize", "click", "input", "scroll", "pointermove"]) {
  window.addEventListener(event, drawSoon, { capture: true });
}
// A hidden tab gets no frames, and must not come back showing the answers that it left with.
document.addEventListener("visibilitychange", draw);
setInterval(drawSoon, DRAW_EVERY_MS);
cluster.start();
draw();
