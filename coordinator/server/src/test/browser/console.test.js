// The console in headless Chromium, against real processes. The agents hold 10, 20 and 30.

import assert from "node:assert/strict";
import { after, beforeEach, test } from "node:test";
import {
  ask,
  hold,
  page,
  PATIENCE_MS,
  press,
  SCREENSHOTS,
  see,
  useBrowser,
  useOrigin,
  visit,
} from "./browser.js";
import { Cluster } from "./cluster.js";
import { findInk, INK } from "./ink.js";
import { HOSTILE } from "./neighbours.js";
import { Proxy } from "./proxy.js";

const HOUR_MS = 3_600_000;
const MANY = 5000;

const cluster = new Cluster();
const proxy = new Proxy();

after(() => {
  cluster.stop();
  proxy.stop();
});

useBrowser(async () => {
  await cluster.start({ s1: 10, s2: 20, s3: 30 });
  await proxy.start(cluster.url);
  return proxy.url;
});

beforeEach(() => {
  proxy.dropsAnswers = false;
});

/** Waits until some ink shows in a picture of a chart, and resolves to where it is. */
async function seeInk(chart, name) {
  const deadlineMs = Date.now() + PATIENCE_MS;
  for (;;) {
    const found = await findInk(page, chart, INK[name]);
    if (found) {
      return found;
    }
    assert.ok(Date.now() < deadlineMs, `no ${name} can be seen in ${chart}`);
  }
}

/** Registers a query until the test ends. */
async function putForNow(t, id, query, more) {
  const path = `queries/${encodeURIComponent(id)}`;
  await cluster.put(path, { query, ...more });
  t.after(() => cluster.delete(path));
}

const read = async (path) => (await fetch(`${cluster.url}/v1/${path}`)).json();
const draft = () => page.locator("#editor [name=query]");

async function beginQuery(id, text) {
  await press("New query");
  await page.locator("#editor [name=queryId]").fill(id);
  await draft().fill(text);
}

/** Holds back the saves of a query. Resolves to a function that lets them go. */
const holdSaves = (id) => hold(`**/v1/queries/${id}`, "PUT");

/** Changes an agent's value until the test ends, and then gives it that of the first tick. */
function keepSetting(t, agent, valueAt) {
  let tick = 0;
  const timer = setInterval(() => cluster.setLoad(agent, valueAt(tick++)), 700);
  t.after(() => {
    clearInterval(timer);
    cluster.setLoad(agent, valueAt(0));
  });
}

test("a question is completed with the fleet's names, and answered", async () => {
  await visit("ask");
  const field = page.getByLabel("Question");
  await field.pressSequentially("sum(loa");
  await page.getByRole("option", { name: "load", exact: true }).click();
  await field.pressSequentially("{insta");
  await see("#completions", "instance");
  await field.press("Tab");
  await field.pressSequentially('!="');
  await page.getByRole("option", { name: "s3" }).click();
  await field.pressSequentially('"}) by (instance)');
  await field.press("Enter");

  await see("#asked", 'sum(load{instance!="s3"}) by (instance) within 1%');
  await see("#asked", "2 groups");
  await field.fill("sum(load");
  await press("Ask");
  await see("#asked .problem", "expected");
});

test("a bounded answer holds the true value and is drawn as a band", async () => {
  const response = await visit("queries/total");
  await see(".headline", "bounded");
  const shown = await page.textContent(".headline .value");
  const [first, second = 0] = shown.match(/[\d.]+/g).map(Number);
  const [lo, hi] = shown.includes(" to ") ? [first, second] : [first - second, first + second];

  assert.ok(lo <= 60 + 1e-9 && hi >= 60 - 1e-9 && shown.endsWith(" jobs"), shown);
  assert.match(response.headers()["content-security-policy"], /default-src 'none'/);
  await seeInk("#band", "bounded");
});

test("a window over answers says how much of it was not seen", async (t) => {
  await putForNow(t, "day", "max_over_time(sum(load)[1d:2s]) within 1% allow partial windows");
  await visit("queries/day");

  await see("main", /Windowof 24 h\w*: .* before its first step/);
});

test("the filter chart says when values are steady", async () => {
  await cluster.put("queries/steady", { query: 'sum(load{id="s3"}) within 1' });
  await visit("queries/steady");

  await see("#filters-chart", "Steady");
  await cluster.delete("queries/steady");
});

test("the filter chart's labels stay inside it, however small the noise", async () => {
  const pools = [{ zone: "ams", members: 3, noise: 1e-30, width: 2 }];
  const json = { coordinator: "c1", unit: "", members: 3, owned_members: 3, sources: [], pools };
  await page.route("**/filters", (route) => route.fulfill({ json }));
  await page.addInitScript(() => {
    const { fillText } = CanvasRenderingContext2D.prototype;
    window.overhangsPx = [];
    CanvasRenderingContext2D.prototype.fillText = function (text, x, y) {
      if (this.canvas.closest("#filters-chart") && this.textAlign === "right") {
        window.overhangsPx.push(this.measureText(text).width - x);
      }
      fillText.call(this, text, x, y);
    };
  });
  await visit("queries/total");
  await seeInk("#filters-chart", "bounded");

  const overhangsPx = await page.evaluate(() => window.overhangsPx);
  assert.ok(overhangsPx.length > 0 && Math.max(...overhangsPx) <= 0, `${overhangsPx}`);
});

test("a sum shows its pool, and the filter of a server that has been seen to move", async (t) => {
  keepSetting(t, "s2", (tick) => 20 + 100 * (tick % 3));
  await visit("queries/total");

  await see("#filters-foot", /pool.*3 of 3 servers/);
  await press("Servers");
  await see("#filters-foot", /server's own filter/);
  // The dot moves as the noise is learned, so it is followed until the pointer is on it.
  const deadlineMs = Date.now() + PATIENCE_MS;
  while (!/^s2: .* jobs wide, moves about [1-9]/.test(await page.textContent("#filters-foot"))) {
    assert.ok(Date.now() < deadlineMs, "s2's dot is not named");
    const { x, y } = await seeInk("#filters-chart", "bounded");
    await page.mouse.move(x, y + 1);
    await page.evaluate(() => new Promise(requestAnimationFrame));
  }
});

test("an expired answer is not shown, though heartbeats go on and the clock is slow", async () => {
  await page.clock.setSystemTime(Date.now() - HOUR_MS);
  await visit("queries/total");
  await see(".headline", "bounded");
  proxy.dropsAnswers = true;

  // A lost connection hides answers too, so the page is judged at one instant at which it is live.
  const whenLiveAndExpired = await page.waitForFunction(() => {
    const text = (selector) => document.querySelector(selector)?.textContent ?? "";
    const expired = /^No answer for ([2-9]|\d\d)/.test(text("#events li"));
    const bounded = document.querySelectorAll(".headline .bounded, .query .badge.bounded").length;
    return expired && text("#connection") === "Live from c1" && [text(".headline"), bounded];
  });
  assert.deepEqual(await whenLiveAndExpired.jsonValue(), ["–no current answer", 0]);
});

test("a paused coordinator is shown as a lost connection until it is back", async (t) => {
  await visit("queries/total");
  await see(".headline", "bounded");
  cluster.signal("c1", "SIGSTOP");
  t.after(() => cluster.signal("c1", "SIGCONT"));

  await see("#banner", "Lost the connection to c1");
  assert.equal(await page.locator(".badge.bounded").count(), 0);
  assert.doesNotMatch(await page.textContent("#summary"), /\d/);
  await page.screenshot({ path: `${SCREENSHOTS}lost.png` });
  cluster.signal("c1", "SIGCONT");
  await see(".headline", "bounded");
  await see("#connection", "Live from c1");
});

test("a silent source is named, its stretch is marked, and its query is found by status", async (t) => {
  await cluster.put("queries/others", { query: 'sum(load{id!="s2"}) within 1' });
  await visit("queries/total");
  cluster.signal("s2", "SIGSTOP");
  t.after(() => cluster.signal("s2", "SIGCONT"));

  await see(".explanation", /Source silent.*Missings2.*Check its agent/);
  await seeInk("#band", "widenedShade");
  await press("Widened");
  await see("#status-filter", "1 query");
  assert.deepEqual(await page.locator(".query > strong").allTextContents(), ["total"]);
  await page.screenshot({ path: `${SCREENSHOTS}widened.png` });
  await page.getByRole("link", { name: "Cluster" }).click();
  await see(".sources tr", /s2silent/);
  await see(".zone.widened", "1 silent of 3");
});

test("a query is added after a mistake is pointed at, then changed and deleted", async () => {
  const id = "<b>mean</b> #1/é";
  await visit("queries");
  await press("New query");
  await page.getByLabel("Id", { exact: true }).fill(id);
  await page.getByLabel("Query", { exact: true }).fill("avg(load) inside 2");
  await see("#editor mark", /^inside$/);
  await page.screenshot({ path: `${SCREENSHOTS}mistake.png` });

  await page.getByLabel("Query", { exact: true }).fill("avg(load) within 2");
  await press("Save");
  await see("h1", id);
  await see(".headline", "Allowed± 2");

  await press("Change bound");
  await page.keyboard.type("0.5\n");
  await see(".headline", "Allowed± 0.5");

  await press("Delete");
  await page.locator("#confirmation .danger").click();
  await page.locator(".query", { hasText: id }).waitFor({ state: "detached" });
});

test("an edit undoes neither another operator's change nor a deletion", async () => {
  const stored = () => fetch(`${cluster.url}/v1/queries/contested`);
  await cluster.put("queries/contested", { query: "sum(load) within 1" });
  await visit("queries/contested");
  await see("#detail-head code", /within 1$/);
  await press("Change bound");
  await cluster.put("queries/contested", { query: "max(load) within 3" });

  await page.keyboard.type("2\n");
  await see("#editor-problem", /someone else has changed it to max\(load\) within 3/);
  assert.equal((await (await stored()).json()).query, "max(load) within 3");

  await cluster.delete("queries/contested");
  await press("Save");
  await see("#editor-problem", /someone else has deleted it/);
  assert.equal((await stored()).status, 404);
});

test("a label that no server has is warned of, before the query is saved and after", async () => {
  await visit("queries");
  await press("New query");
  await page.getByLabel("Id", { exact: true }).fill("typo");
  await page.getByLabel("Query", { exact: true }).fill('sum(load{stie="ams"}) > 5');
  await see("#editor-help", /no source has the label stie/);
  await press("Save");
  await see("#detail-more", /no source has the label stie/);

  await press("Delete");
  await page.locator("#confirmation .danger").click();
  await page.locator(".query", { hasText: "typo" }).waitFor({ state: "detached" });
});

test("a query's cost is shown before it is saved, and a looser bound can be picked", async (t) => {
  keepSetting(t, "s2", (tick) => 20 + 100 * (tick % 3));
  await visit("queries/total");
  await see(".headline", "bounded");
  await press("Change bound");
  await page.keyboard.type("0.5");
  await see("#editor-help", /3 servers.*within 0\.5/);
  await page.screenshot({ path: `${SCREENSHOTS}cost.png` });

  const looser = page.locator("#editor-help button").first();
  const bound = await looser.textContent();
  await looser.click();
  assert.equal(await page.getByLabel("Query", { exact: true }).inputValue(), `sum(load) ${bound}`);
});

test("a spike is marked", async (t) => {
  await cluster.put("queries/worst", { query: "max(load) within 1" });
  await visit("queries/worst");
  await see(".headline", "bounded");
  // A spike is announced only once the agent has been given a ceiling, so they are kept coming.
  keepSetting(t, "s1", (tick) => (tick % 10 === 9 ? 500 : 10));

  await see("#events li", /Spike to at least (499|500).*by s1/);
  await seeInk("#band", "spike");
});

test("an estimate is shown beside the answer", async (t) => {
  const settings = { lease_ms: 2000, retire_after_ms: 0 };
  await cluster.put("settings", { ...settings, estimate_budget: 120 });
  t.after(() => cluster.put("settings", settings));
  await cluster.put("queries/followed", { query: "max(load) within 1" });
  await visit("queries/followed");
  keepSetting(t, "s1", (tick) => (tick % 20 < 13 ? 10 : 80));

  await see(".headline", /bounded.*Estimate since/);
  await seeInk("#band", "estimate");
});

test("traffic gives reports beside messages, and the sources' floor", async () => {
  await visit("traffic");
  await see("#traffic-table tr", /^Streaming15100%/);
  await see("#traffic-table tr", /^The sources' floor211.1%/);
  await see("#traffic-table tr", /^Reports in[1-9]/);
  await see("#summary", /in reports.*in messages; sources send at least 11.1%/);
  await page.locator("#changes").fill("10");
  await see("#traffic-table tr", /^Streaming30100%/);
});

test("a secured coordinator is signed in to with a token, and a wrong one is refused", async (t) => {
  const secured = new Cluster();
  t.after(() => secured.stop());
  const { url, token } = await secured.startSecured();
  useOrigin(url);
  await visit("queries");
  await page.getByLabel("API token").fill("wrong");
  await press("Sign in");
  await see("#sign-in", "That token was refused");
  await page.screenshot({ path: `${SCREENSHOTS}sign-in.png` });
  await page.getByLabel("API token").fill(token);
  await press("Sign in");
  await see("#connection", "Live from c1");
  await see("#no-queries", "No queries yet");
  await visit("cluster");
  await see(".processes tr", /^c1.* expires in [\d,]+ days/);
});

test("a stream whose coordinator is not healthy is given up for another", async () => {
  await page.addInitScript(() => {
    const parse = JSON.parse;
    JSON.parse = (text) =>
      parse(globalThis.isCutOff ? text.replace('"healthy":true', '"healthy":false') : text);
  });
  await visit("cluster");
  await see("#connection", "Live from c1");
  await page.waitForTimeout(1000);

  const another = page.waitForRequest("**/v1/watch", { timeout: 10_000 });
  await page.evaluate(() => (globalThis.isCutOff = true));

  assert.equal((await another).method(), "POST");
});

test("a query with groups draws them together, and then the one that is chosen", async () => {
  await cluster.put("queries/each", { query: "sum by (id) (load) within 1" });
  const history = page.waitForResponse(/history\?label=id%3Ds3/);
  await visit("queries/each");
  await see(".query[aria-current]", "3 groups");
  for (const group of ["firstGroup", "secondGroup", "thirdGroup"]) {
    await seeInk("#band", group);
  }
  await page.getByRole("link", { name: "id=s3" }).click();

  await see(".headline", /^(30|29)\b.*bounded.*id=s3/);
  assert.ok(page.url().endsWith("#/queries/each/id%3Ds3"));
  const { lo, hi } = (await (await history).json()).answers.at(-1);
  assert.ok(lo <= 30 && 30 <= hi, `${lo} to ${hi}`);
});

test("a ranking names its servers, and an alert shows its state and threshold", async () => {
  await cluster.put("queries/busiest", { query: "topk(2, load) within 1" });
  await cluster.put("queries/overload", { query: "sum(load) > 50" });
  await visit("queries/busiest");
  await see("#ranking tbody", /^1s3.*2s2/);

  await page.locator(".query", { hasText: /^overload.*firing/ }).click();
  await see(".headline", "firing");
  await seeInk("#band", "threshold");
});

test("groups of series are ranked, and a histogram's quantile has its bucket", async (t) => {
  await putForNow(t, "customers", 'topk(3, sum by (customer) (sessions{job="web"})) within 1%');
  await putForNow(
    t,
    "median",
    'histogram_quantile(0.5, sum by (le) (wait_bucket{job="web"})) within 1%',
  );
  await visit("queries/customers");
  await see("#ranking tbody", /^1customer=acme(299|300).*2customer=bolt.*3customer=<img/);
  await seeInk("#band", "thirdGroup");
  await page.screenshot({ path: `${SCREENSHOTS}ranking.png` });

  await visit("queries/median");
  await see(".headline", /bounded.*Bucket0\.(099|100) to 0\.50[01]/);
});

test("a firing alert is listed with its words, its servers and its start, and keeps them", async (t) => {
  const annotations = { summary: `{{ $labels.site }} ${HOSTILE}`, runbook: "javascript:alert(1)" };
  const labels = { severity: "page" };
  await putForNow(t, "hot", "max by (site) (load) > 25", { labels, annotations });
  await visit("alerts");

  await see(
    ".alert.firing",
    /^hotsite=amsseverity=page.*firing.*since \d\d:.*Servers at faults3det/,
  );
  await see(".alert.firing dd", `ams ${HOSTILE}`);
  assert.equal(await page.locator(".alert img, .alert dd a").count(), 0);
  await page.screenshot({ path: `${SCREENSHOTS}alerts.png` });

  await page.getByLabel("Search alerts").fill("severity=page");
  await see("#alerts h2", "Firing: 1");
  await page.getByRole("link", { name: "hot", exact: true }).click();
  await see(".headline", /firing.*site=ams/);
  await press("Change bound");
  await page.keyboard.type("2\n");
  await see("#detail-head code", /within 2$/);
  assert.deepEqual((await (await fetch(`${cluster.url}/v1/queries/hot`)).json()).labels, labels);
});

test("an alert that a silent server leaves unknown is listed, and names it", async (t) => {
  await putForNow(t, "high", "max(load) > 900");
  await visit("alerts");
  cluster.signal("s2", "SIGSTOP");
  t.after(() => cluster.signal("s2", "SIGCONT"));

  await see(".alert.unknown", /^high.*unknown.*since \d\d:.*Missings2.*Source silent/);
  cluster.signal("s2", "SIGCONT");
  await page.locator(".alert", { hasText: /^high/ }).waitFor({ state: "detached" });
});

test("a board is kept in its address, and only its queries are watched", async (t) => {
  await putForNow(t, "a/b #1", "min(load) within 1");
  await visit("board/total/none");
  await see(".tile", "No query is named none");
  await page.getByLabel("Query to add").fill("a/b #1");
  await press("Add");
  await page.getByRole("link", { name: "Remove none" }).click();
  await page.waitForURL("**/#/board/total/a%2Fb%20%231");
  await page.reload();

  await see(".tile", /^a\/b #1.*bounded/);
  await seeInk(".tile:first-child", "bounded");
  assert.deepEqual(proxy.watched, ["total", "a/b #1"]);
});

for (const [route, item] of [
  ["board/overload/each", ".tile"],
  ["alerts", ".alert"],
]) {
  test(`no expired value or state stays on the page at ${route}`, async () => {
    await visit(route);
    await see(`${item} .badge.firing`);
    await page
      .locator(item, { hasText: "no current answer" })
      .first()
      .waitFor({ state: "detached" });
    proxy.dropsAnswers = true;

    const whenLiveAndExpired = await page.waitForFunction((selector) => {
      const all = (part) => [...document.querySelectorAll(part)].map((one) => one.textContent);
      const items = all(selector);
      const expired = items.length > 0 && items.every((text) => text.includes("no current answer"));
      const left = all(`${selector} :is(.value, .badge:not(.quiet), dd)`);
      return expired && all("#connection")[0] === "Live from c1" && [...new Set(left)];
    }, item);
    assert.deepEqual(await whenLiveAndExpired.jsonValue(), ["–"]);
  });
}

test("health says what is safe to restart, and shows a lost relay on every page", async () => {
  await visit("cluster");
  await see(".health", /healthy.*fewer than three members/);
  await see(".processes tr", /^127\.0\.0\.1:\d+upnot safe.*no majority/);

  const status = await (await fetch(`${cluster.url}/v1/status`)).json();
  const relay = { role: "relay", name: "default/r2", zone: "default", state: "down" };
  status.processes.push({ ...relay, safe_to_restart: true, expires_us: { zone_key: 1 } });
  const json = { ...status, healthy: false, problems: ["the relay default/r2 is down"] };
  await page.route("**/v1/status", (route) => route.fulfill({ json }));
  await see(".health", /at risk.*the relay default\/r2 is down/);
  await see(".processes tr", "default/r2downsafezone key has expired");
  await see(".zone", "short of a relay");
  await see("#pages a", "Clusterat risk");
});

test("the cluster's page shows headroom, what is shed, and the budgets", async () => {
  await visit("cluster");
  await see(".card", /% of headroom.*Shed: nothing.*memory_bytes/);

  const status = await (await fetch(`${cluster.url}/v1/status`)).json();
  status.load.shed.unwatched = 7;
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await see(".card", /Shed: 7 unwatched queries/);
});

test("without its catalog a coordinator serves only if it is ready, and the dead member is to be started", async () => {
  const status = await (await fetch(`${cluster.url}/v1/status`)).json();
  const states = { catalog: "down", coordinator: "unhealthy" };
  const processes = status.processes.map((one) => ({ ...one, state: states[one.role] ?? "up" }));
  let ready = false;
  await page.route("**/v1/status", (route) =>
    route.fulfill({ json: { ...status, processes, ready } }),
  );
  await visit("cluster");

  await see("#summary", /0 of 1.*not serving: c1/);
  await see(".processes tr", /^127\.0\.0\.1:\d+downstart it, unless it is running/);
  ready = true;
  await see("#summary", "1 of 1the catalog is out of reach");
});

test("a server that is missing for another reason than its answer's is marked", async (t) => {
  await putForNow(t, "two", "sum(load) within 2");
  const sources = [{ id: "s3", reason: "warming_up" }];
  await page.route("**/two/missing", (route) => route.fulfill({ json: { sources } }));
  await visit("queries/two");
  await see("#detail-head", "bounded");
  for (const agent of ["s2", "s3"]) {
    cluster.signal(agent, "SIGSTOP");
    t.after(() => cluster.signal(agent, "SIGCONT"));
    await see(".explanation", agent);
  }

  await see(".explanation", "s2, s3 (warming up)");
  await see(".incidents", /Missing: 1 to 2 at a time\. At .*: s2, s3/);
});

test("two stretches of a band are not joined across another band's points", async () => {
  await visit("ask");
  await page.evaluate(async () => {
    const { chart } = await import("/console/charts/chart.js");
    const axis = { range: [0, 100], kind: "linear" };
    const level = (xs, y) => xs.map((x) => [x, y, y + 10]);
    const bands = [
      { colour: "red", opacity: 1, points: [...level([1, 9], 80), [10], ...level([90, 99], 80)] },
      { colour: "teal", opacity: 1, points: level([11, 50, 89], 10) },
    ];
    const drawn = chart("two bands", { x: axis, y: axis, bands, small: true });
    Object.assign(drawn.style, { display: "block", width: "400px", height: "100px" });
    document.body.append(drawn);
  });
  const canvas = page.getByLabel("two bands").locator("canvas");
  await canvas.screenshot();

  const inked = await canvas.evaluate((drawn) => {
    const { data } = drawn.getContext("2d").getImageData(0, 0, 400, 50);
    const alphaAt = (x, y) => data[4 * (400 * y + x) + 3];
    return [20, 200].map((x) => Array.from({ length: 50 }, (_, y) => alphaAt(x, y)).some(Boolean));
  });
  assert.deepEqual(inked, [true, false]);
});

test("the editor closes when the browser goes back", async () => {
  await visit("cluster");
  await page.getByRole("link", { name: "Queries" }).click();
  await press("New query");
  await page.goBack();

  await see(".health", "Health");
  assert.equal(await page.locator("#editor").evaluate((dialog) => dialog.open), false);
});

test("a save that gets no reply is said to be uncertain", async () => {
  await page.route("**/queries/unsure", (route) =>
    route.request().method() === "PUT" ? route.abort() : route.continue(),
  );
  await visit("queries");
  await press("New query");
  await page.locator("#editor [name=queryId]").fill("unsure");
  await page.locator("#editor [name=query]").fill("sum(load) within 1");
  await press("Save");

  await see("#editor-problem", "may still take effect");
});

test("a query whose change is pending says so", async (t) => {
  await putForNow(t, "held", "sum(load) within 1");
  await page.route("**/v1/queries?stale=true", async (route) => {
    const response = await route.fetch();
    const { queries } = await response.json();
    const json = { queries: queries.map((query) => ({ ...query, pending: true })) };
    await route.fulfill({ response, json });
  });
  await visit("queries/held");

  await see("#detail-head", "Pending: a region that is cut off");
});

test("a new query does not keep the labels of the alert whose id it takes", async (t) => {
  await putForNow(t, "taken", "max(load) > 900", { labels: { team: "edge" } });
  await visit("queries/taken");
  await see("#detail-head", "taken");
  await press("New query");
  await page.locator("#editor [name=queryId]").fill("taken");
  await page.locator("#editor [name=query]").fill("min(load) > 901");
  await press("Replace the query of that id");
  await press("Replace");

  await see("#detail-head", "901");
  const saved = await (await fetch(`${cluster.url}/v1/queries/taken`)).json();
  assert.deepEqual(saved.labels ?? {}, {});
});

test("a change of bound keeps the allow clause", async (t) => {
  await putForNow(t, "allowing", "sum(sessions) > 9000 within 5% allow no series");
  await visit("queries/allowing");
  await see("h1", "allowing");
  await press("Change bound");
  await page.keyboard.type("2%\n");

  await see("#detail-head code", "within 2%");
  assert.match((await read("queries/allowing")).query, /within 2% allow no series$/);
});

test("a new query asks before it replaces another, and spares a later version", async (t) => {
  await putForNow(t, "owned", "max(load) > 900", { labels: { team: "edge" } });
  await visit("queries/owned");
  await see("h1", "owned");
  await beginQuery("owned", "min(load) > 901");
  await draft().press("Enter");
  await see("#confirmation", /max\(load\) > 900.*labels and annotations \(team\)/);

  await cluster.put("queries/owned", { query: "max(load) > 902", labels: { team: "core" } });
  await see("#detail-head code", "902");
  await press("Replace");
  await see("#editor-problem", "someone else has changed it");
  assert.deepEqual((await read("queries/owned")).labels, { team: "core" });
});

test("ending a window spares one that has since replaced it", async (t) => {
  await cluster.put("maintenance/work", { sources: ["s1"], duration_ms: HOUR_MS });
  t.after(() => cluster.delete("maintenance/work"));
  await visit("cluster");
  await press("End");
  await cluster.put("maintenance/work", { sources: ["s2"], duration_ms: HOUR_MS });
  await see("#cluster-page tr", /^work.*s2/);
  await page.locator("#confirmation .danger").click();

  await see("#confirmation .problem", "Someone else has just changed this");
  assert.equal((await read("maintenance")).windows.length, 1);
});

test("a late reply to a save leaves the next draft alone", async (t) => {
  t.after(() => cluster.delete("queries/slow"));
  const release = await holdSaves("slow");
  await visit("queries");
  await beginQuery("slow", "sum(load) within 3");
  await press("Save");
  await press("Cancel");
  await page.locator("#search").fill("slow");
  await beginQuery("next", "max(load)");
  release();

  await see(".query", "slow");
  assert.ok(await draft().isVisible());
  assert.equal(await draft().inputValue(), "max(load)");
});

test("what is typed during a save stays, and can be saved", async (t) => {
  t.after(() => cluster.delete("queries/typed"));
  const release = await holdSaves("typed");
  await visit("queries");
  await page.locator("#search").fill("typed");
  await beginQuery("typed", "sum(load) within 3");
  await press("Save");
  await draft().fill("sum(load) within 4");
  release();

  await see(".query", "typed");
  assert.ok(await draft().isVisible());
  await press("Save");
  await see("#detail-head code", "sum(load) within 4");
});

test("a conflict after a lost reply may be with the user's own save", async (t) => {
  t.after(() => cluster.delete("queries/lost"));
  await page.route("**/v1/queries/lost", (route) =>
    route.request().method() === "PUT" ? route.fetch().then(() => route.abort()) : route.continue(),
  );
  await cluster.put("queries/lost", { query: "sum(load) within 1" });
  await visit("queries/lost");
  await press("Change bound");
  await page.keyboard.type("2\n");
  await see("#editor-problem", "may still take effect");
  await press("Save");

  await see("#editor-problem", "your save that got no reply");
});

test("a conflict over labels alone says so", async (t) => {
  await putForNow(t, "relabelled", "max(load) > 900");
  await visit("queries/relabelled");
  await press("Change bound");
  await cluster.put("queries/relabelled", { query: "max(load) > 900", labels: { team: "edge" } });
  await press("Save");

  await see("#editor-problem", "labels or annotations");
});

test("a confirmation closes when the browser goes back", async () => {
  await visit("cluster");
  await visit("queries/total");
  await press("Delete");
  await page.goBack();

  await see(".health", "Health");
  assert.equal(await page.locator("#confirmation").isVisible(), false);
});

test("choosing an example can be undone", async () => {
  await visit("queries");
  await beginQuery("drafted", "sum(load");
  await page.locator("#editor .example").first().click();
  assert.equal(await draft().inputValue(), "sum(load) within 1%");
  await draft().press("ControlOrMeta+z");

  assert.equal(await draft().inputValue(), "sum(load");
});

function pauseForNow(t, agent) {
  cluster.signal(agent, "SIGSTOP");
  t.after(() => cluster.signal(agent, "SIGCONT"));
}

test("an absent that does not hold has no value", async (t) => {
  await putForNow(t, "gone", 'absent(sessions{job=~"we."})');
  await visit("queries/gone");
  await see("#detail-head .headline", "clear");
  assert.equal(await page.textContent("#detail-head .value"), "–");

  await ask('absent(sessions{job=~"we."})');
  await see("#asked .headline", "clear");
  assert.equal(await page.textContent("#asked .value"), "–");
});

test("the history page draws what was answered before it was opened, and lists transitions", async (t) => {
  await putForNow(t, "past", "max by (id) (load) > 25 within 0.1");
  while (!JSON.stringify(await read("transitions?query=past")).includes("firing")) {
    await new Promise((resolve) => setTimeout(resolve, 200));
  }

  await visit("history/10m/now/past");
  await see("#history-transitions tr", "id=s3 (firing)");
  await page.locator("#history-foot a", { hasText: "id=s3" }).click();
  await see("#history-head", "All groups");
  await visit("history/10m/now/total");
  await seeInk("#history-band", "bounded");
  await press("35d");
  await see("#history-foot", "each hour");
  await visit("history/1h/86400/total");
  await see("#history-transitions tr", "totalno recordFor 60 min");
});

/** The page reads the history again only every few seconds, unless it is told to. */
async function seeInHistory(hasText) {
  const deadlineMs = Date.now() + PATIENCE_MS;
  while ((await page.locator("#history-transitions tr", { hasText }).count()) === 0) {
    assert.ok(Date.now() < deadlineMs, `the history has no row like ${hasText}`);
    await press("Show");
    await page.waitForTimeout(700);
  }
}

test("the history shows an outage, whose view each row is, an edit and a deletion", async () => {
  await cluster.put("queries/brief", { query: "sum(load) within 7" });
  await visit("history/10m/now/brief");
  await seeInHistory(/briefbounded.*c1$/);
  await cluster.put("queries/brief", { query: "sum(load) within 8" });
  await seeInHistory("Changed to revision");
  await cluster.delete("queries/brief");
  cluster.signal("c1", "SIGSTOP");
  await page.waitForTimeout(5500);
  cluster.signal("c1", "SIGCONT");

  await see("#history-doubts", "No query is named brief");
  await visit("history/10m/now");
  await seeInHistory(/all queriesno recordFor [\d.]+ s/);
  await see("#history-transitions tr", "briefsince deleted");
  await visit("queries/total");
  await see(".headline", "bounded");
});

test("the history keeps its query if Show is pressed before the first reply", async () => {
  const release = await hold("**/v1/**");
  const releaseWatch = await hold("**/v1/watch", "POST");
  await visit("history/10m/now/total");
  await press("Show");
  assert.match(page.url(), /history\/10m\/now\/total$/);
  release();
  releaseWatch();

  await see("#history-head", "total");
});

test("a span of history that could not be read is read again", async () => {
  await page.route("**/v1/transitions?*", (route) => route.abort(), { times: 1 });
  await visit("history/1h/86400/total/id%3Ds1");
  await see("#history-doubts", "did not reply");

  await see("#history-transitions h2", "of the whole query");
});

test("a chart asks for all its answers, and for summaries if they are too many", async () => {
  const live = page.waitForRequest(/total\/history/);
  await visit("queries/total");
  assert.match((await live).url(), /limit=10000/);
  const [point] = (await read("queries/total/history?limit=1")).answers;
  const json = { answers: Array(10_000).fill(point), gaps: [], unanswered: [] };
  await page.route(/resolution=beat/, (route) => route.fulfill({ json }));
  await visit("history/1h/now/total");

  await see("#history-foot", "each minute");
});

test("a window's unseen time is given with a group, on a board and in the list", async (t) => {
  const text = "max_over_time(sum by (site) (load)[1d:2s]) within 1% allow partial windows";
  await putForNow(t, "days", text);
  await visit("queries/days/site%3Dams");

  await see(".headline", /Groupsite=ams.*Windowof 24 h: .*23 h 59 min before its first step/);
  await see(".query", /^days.*99\+% unseen/);
  await page.screenshot({ path: `${SCREENSHOTS}unseen.png` });
  assert.doesNotMatch(await page.textContent("#detail"), /\b0 of 0|over 0 servers|owns none/);
  await press("Change bound");
  await see("#editor-help", "3 servers");
  await visit("board/days");
  await see(".tile", /site=ams.*before its first step/);
});

test("a full board says which query it has not added", async () => {
  await visit(`board/${Array.from({ length: 24 }, (_, n) => `q${n}`).join("/")}`);
  await page.getByLabel("Query to add").fill("total");
  await press("Add");

  await see("#board-tools", "Not added: total");
});

test("a question is asked again when its link is followed again", async () => {
  await ask("sum(load)");
  await see("#asked .headline");
  await visit("board");
  await see("#board", "An empty board");
  const again = page.waitForRequest("**/v1/ask");
  await ask("sum(load)");

  assert.equal((await again).postDataJSON().query, "sum(load)");
});

test("a tab that wakes does not show the status from before it slept", async () => {
  await visit("board");
  const status = await page.evaluate(async () => {
    const { Cluster } = await import("/console/data/cluster.js");
    const polled = new Cluster();
    polled.start();
    while (!polled.status) {
      await new Promise((resolve) => setTimeout(resolve, 20));
    }
    const { now } = Date;
    Date.now = () => now() + 60_000;
    const onWaking = polled.status;
    Date.now = now;
    return onWaking;
  });

  assert.equal(status, null);
});

test("a series beyond an alert's list is said to be so", async (t) => {
  await putForNow(t, "deep", 'queued{job="web"} > 0');
  await visit("alerts");

  await see(".alert", /^deep.*The list is cut: an answer has only the worst 100/);
});

test("the link in a page for Alertmanager opens its alert", async (t) => {
  await putForNow(t, "job:hot.1", "max(load) > 25");
  const { generatorURL } = await cluster.pageOf("job:hot.1");
  useOrigin(cluster.url);
  await page.goto(generatorURL);

  await see("#detail-head h1", "job:hot.1");
  await see("#alert", "Servers at faults3");
});

test("a changed query's history starts again", async () => {
  await visit("ask");
  const kept = await page.evaluate(async () => {
    const { Timeline } = await import("/console/data/timeline.js");
    const timeline = new Timeline();
    timeline.addAnswer({ timestamp_us: 3, revision: 8 });
    timeline.addHistory([7, 7, 8].map((revision, at) => ({ timestamp_us: at, revision })));
    return timeline.answers.map((answer) => answer.timestamp_us);
  });

  assert.deepEqual(kept, [2, 3]);
});

test("a new text is not shown with the old version's state", async (t) => {
  await putForNow(t, "edited", "max(load) > 900");
  await visit("queries/edited");
  await page.locator("#search").fill("edited");
  await see(".query", /^edited.*clear/);
  await press("Change bound");
  await draft().fill("max(load) > 7");
  const shown = page.waitForFunction(
    () => /.*> 7.*/.exec(document.querySelector(".query").textContent)?.[0],
  );
  proxy.dropsAnswers = true;
  await press("Save");

  assert.doesNotMatch(await (await shown).jsonValue(), /clear/);
});

test("a query whose labels alone have changed is still answered", async (t) => {
  await putForNow(t, "teamed", "max(load) > 900");
  await visit("queries/teamed");
  await see(".headline", "clear");
  await cluster.put("queries/teamed", { query: "max(load) > 900", labels: { team: "edge" } });
  await page.reload();

  await see(".headline", "clear");
});

test("a rule's alert is found by a label of its server", async (t) => {
  await putForNow(t, "ruled", 'sessions{job="web"} > 75', {
    annotations: { leeway_rule_file: "rules.yml" },
  });
  await visit("alerts");
  await see(".alert", /^ruled.*site=ams/);
  const searched = page.waitForResponse(/search=ruled/);
  await page.getByLabel("Search alerts").fill("ruled site=ams");

  assert.ok((await (await searched).json()).firing > 0);
  await see(".alert", /^ruled/);
});

test("servers at fault that were not counted are said to be perhaps more", async (t) => {
  await putForNow(t, "mean", "avg(load) > 5");
  const alert = {
    query: "mean",
    group: {},
    state: "firing",
    timestamp_us: 1,
    labels: {},
    annotations: {},
    servers: ["s3"],
  };
  const json = { rules: 1, firing: 1, unknown: 0, alerts: [alert] };
  await page.route("**/v1/alerts?*", (route) => route.fulfill({ json }));
  await visit("alerts");

  await see(".alert", "s3, and perhaps more");
});

test("a question's ranking in each group has its values", async () => {
  await ask("topk by (site) (2, load)");

  await see("#asked tbody", /site=ams.*s3: (29|30).*s2: (19|20)/);
});

test("a group with no labels is drawn with its own history", async (t) => {
  await putForNow(t, "bare", 'sessions{job="web"} or vector(700) within 1%');
  await visit("queries/bare");
  await see("#groups tr", /\(no labels\)bounded/);

  const again = page.waitForResponse(/bare\/history\?(?!stale|.*customer)/);
  await page.reload();
  assert.ok((await (await again).json()).answers.some(({ lo, hi }) => lo === 700 && hi === 700));
});

test("a source in maintenance is not said to have reported", async (t) => {
  await cluster.put("maintenance/rest", { sources: ["s1"], duration_ms: HOUR_MS });
  t.after(() => cluster.delete("maintenance/rest"));
  await visit("cluster");

  await see(".sources", "Every source that is not in maintenance");
});

test("a status that hangs leaves nothing healthy or safe", async () => {
  await visit("cluster");
  await see(".health", "healthy");
  await page.route("**/v1/status", () => {});

  await see(".health", "out of date");
  assert.equal(await page.getByRole("cell", { name: "safe", exact: true }).count(), 0);
});

test("the dashed edges of a narrow band leave gaps", async () => {
  await visit("ask");
  await page.evaluate(async () => {
    const { chart } = await import("/console/charts/chart.js");
    const axis = { range: [0, 100], kind: "linear" };
    // One edge starts with a step, which puts its dashes in the other's gaps.
    const points = [
      [0, 45, 50],
      [0.1, 50, 50],
      [100, 50, 50],
    ];
    const bands = [{ colour: "teal", opacity: 0.1, dashed: true, points }];
    const drawn = chart("narrow band", { x: axis, y: axis, bands, small: true });
    Object.assign(drawn.style, { display: "block", width: "400px", height: "100px" });
    document.body.append(drawn);
  });
  const canvas = page.getByLabel("narrow band").locator("canvas");
  await canvas.screenshot();

  const inked = await canvas.evaluate((drawn) => {
    const { data } = drawn.getContext("2d").getImageData(0, 0, 400, 100);
    const hasInk = (_, x) =>
      Array.from({ length: 100 }, (_, y) => data[4 * (400 * y + x) + 3]).some(
        (alpha) => alpha > 40,
      );
    return Array.from({ length: 400 }, hasInk).filter(Boolean).length;
  });
  assert.ok(inked > 50 && inked < 320, `${inked} of 400`);
});

test("a list that is cut says so, though a server is silent too", async (t) => {
  await putForNow(t, "crowded", 'queued{job="web"} > 0');
  await visit("queries/crowded");
  await see(".headline", "groups");
  pauseForNow(t, "s2");
  await see(".explanation", "s2");

  await see(".headline", "more may be left out");
});

test("servers that are warming up are not called silent", async (t) => {
  pauseForNow(t, "s2");
  const text = "sum(rate(wait_bucket[14m])) < 5 tolerate 1 missing";
  const told = "s2 (source silent); s1, s3 (warming up)";
  await putForNow(t, "young", text);
  await visit("queries/young");
  await see(".incidents", told);
  await visit("alerts");
  await see("#alerts .alert", told);
  await ask(text);
  await see("#asked", told);
  await see("#asked", "For s2: Check its agent");
});

test("a widened question has no undefined unit, and is not told that it needs a tolerance", async (t) => {
  pauseForNow(t, "s2");
  await visit("queries/total");
  await see(".explanation", "Source silent");
  await ask("sum(load)");

  await see("#asked .explanation", "The rest");
  assert.doesNotMatch(await page.textContent("#asked"), /undefined/);
  await visit("queries/total");
  await see("#detail-more", "or neither interval meets the bound");
});

test("one of three catalog members is safe to restart only while the others are up", async (t) => {
  const replicated = new Cluster();
  t.after(() => replicated.stop());
  await replicated.startReplicated();
  useOrigin(replicated.url);
  await visit("cluster");
  const members = (state) =>
    page.locator(".processes tr", { hasText: new RegExp(`^127[\\d.:]+${state}`) });
  await members("upsafe").nth(2).waitFor();
  replicated.signal("catalog3", "SIGKILL");

  await members("upnot safe").nth(1).waitFor();
  await see(".health", "at risk");
});

test("a token that stops being accepted is asked for again", async () => {
  await visit("queries/total");
  await see(".headline", "bounded");
  await page.route("**/v1/**", (route) => route.fulfill({ status: 401, json: {} }));

  await see("#sign-in", "needs a token");
  await see("#connection", "Not signed in");
});

test("a tab that was hidden comes back without its old answer, and is then live", async () => {
  const headlineOnceHidden = (value) =>
    page.evaluate((value) => {
      Object.defineProperty(document, "hidden", { value, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
      return document.querySelector(".headline").textContent;
    }, value);
  await visit("queries/total");
  await see(".headline", "bounded");
  await headlineOnceHidden(true);

  assert.equal(await headlineOnceHidden(false), "–no current answer");
  await see(".headline", "bounded");
});

test("a unit and a threshold are read only from a query that surely has one", async () => {
  await visit("queries");
  const read = await page.evaluate(async () => {
    const { measuredMetric, thresholdOf } = await import("/console/data/language.js");
    return [
      'quantile(0.9, load{a=") > 1"}) by (site) > 5 for 3s within 1',
      "sum(load) * 8 < -2 within 1",
      "count(rate(hits[5s]) > 100) within 0",
      "max(load) > 500 and sum(load) > 200 within 5%",
    ].map((text) => `${measuredMetric(text)} ${thresholdOf(text)}`);
  });

  assert.deepEqual(read, ["load 5", "undefined -2", "undefined undefined", "undefined undefined"]);
});

test("what is written of an interval holds all of it", async () => {
  await visit("queries");
  const written = await page.evaluate(async () => {
    const { claimOf, span, middleAndMargin } = await import("/console/ui/format.js");
    return [
      span({ lo: 0.12349, hi: 0.56701 }),
      span({ lo: -1234.5, hi: -0.5 }),
      span({ lo: 7, hi: 7 }),
      span({ lo: 0.25, hi: Infinity }),
      middleAndMargin({ lo: 0.71151, hi: 0.81049, allowed_width: 0.1 }),
      middleAndMargin({ lo: 1000.4, hi: 1400.6, allowed_width: 500 }),
      claimOf({ lo: 5.0159 }),
      claimOf({ hi: 5.0151 }),
    ];
  });

  assert.deepEqual(written, [
    "0.123 to 0.568",
    "-1,235 to 0",
    "7",
    "0.2500 to ∞",
    { middle: "0.7610", margin: "0.0495" },
    { middle: "1,201", margin: "201" },
    "at least 5.015",
    "at most 5.016",
  ]);
});

// This test comes late, since its alerts take every ranking for a minute.
test("each of 130 firing alerts can be reached, and leads to its servers", async (t) => {
  const annotations = { summary: "{{ $servers }} are hot" };
  const put = (id) => cluster.put(`queries/${id}`, { query: "max(load) > 25", annotations });
  const ids = Array.from({ length: 129 }, (_, n) => `throng${n}`);
  t.after(() => Promise.all([...ids, "throng-last"].map((id) => cluster.delete(`queries/${id}`))));
  await Promise.all(ids.map(put));
  await visit("alerts");
  await page.getByLabel("Search alerts").fill("throng");
  await see("#alerts h2", "Firing: 129");
  await put("throng-last");

  await see(".alert", /^throng-last.*unnamed servers are hot.*Not named\. List them/);
  await press("Older");
  await see("#alerts .note", "After the newest 100, 30 are listed");
  await page.getByLabel("Search alerts").fill("throng-last s3");
  await see(".alert", /^throng-last.*(Also|Perhaps) at faults3/);

  const own = (await read("queries")).queries.filter(({ id }) => !id.startsWith("servers-of:"));
  await visit("queries");
  await see("#status-filter", `${own.length} queries`);
  await see(
    "#summary",
    new RegExp(`^Usable answers\\d+ of ${own.length}\\d+ bounded.*Leeway's own`),
  );
});

test("of 5,000 queries only those in view are drawn and watched", async () => {
  const ids = Array.from({ length: MANY }, (_, index) => `z${String(index).padStart(4, "0")}`);
  const put = (id) => cluster.put(`queries/${id}`, { query: 'avg(load{site="ams"}) within 5' });
  for (let first = 0; first < MANY; first += 50) {
    await Promise.all(ids.slice(first, first + 50).map(put));
  }
  await visit("queries/total");
  await see(".query", "z0001");
  await page.locator(".query", { hasText: "z0001" }).focus();
  for (const id of ids.slice(2, 40)) {
    await page.keyboard.press("Tab");
    await page.waitForTimeout(100);
    await see(".query:focus", id);
  }
  await cluster.delete("queries/z0038");
  await page.locator(".query", { hasText: "z0038" }).waitFor({ state: "detached" });
  assert.match(await page.textContent(".query:focus"), /z0039/);
  await page.locator("#query-list").evaluate((list) => list.scrollTo(0, list.scrollHeight));

  await see(".query", /z4999.*bounded/);
  assert.ok((await page.locator(".query").count()) < 30);
  assert.ok(proxy.watched.length < 30 && proxy.watched.includes("z4999"), `${proxy.watched}`);
  await page.locator("#search").fill("ams Z123");
  await see("#status-filter", "10 queries");
  await see(".query", /z1230.*bounded/);
});
