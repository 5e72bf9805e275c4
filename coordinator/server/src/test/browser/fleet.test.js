// The console during an incident, on the simulated fleet of `leeway up`. Its server s0 is dead.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  ask,
  expectedToFail,
  hold,
  page,
  press,
  SCREENSHOTS,
  see,
  useBrowser,
  visit,
} from "./browser.js";
import { Cluster } from "./cluster.js";

const SOURCES = 1100;
const MOST_TRIES = 5;
const RUNBOOK = "https://runbooks.example/busy";

const cluster = new Cluster();

/** The ids of the servers in the region us-east. Every one is at fault in the alert "busy". */
let eastern;

/** The ids of those in the pool p1. Each is a group of the query "each". */
let pooled;

let startedAtMs;

after(() => cluster.stopFleet());

useBrowser(async () => {
  await cluster.startFleet(SOURCES);
  const { sources } = await read(`sources?limit=${SOURCES}`);
  const idsWith = (label, value) =>
    sources.filter(({ labels }) => labels[label] === value).map(({ id }) => id);
  [eastern, pooled] = [idsWith("region", "us-east"), idsWith("pool", "p1")];
  // The searches use the last id, which must not be the beginning of another.
  pooled.sort((a, b) => a.length - b.length);
  startedAtMs = Date.now();
  await cluster.put("queries/busy", {
    query: "max by (region) (connections) >= 0",
    labels: { team: "edge" },
    annotations: { summary: "Busy in {{ $labels.region }}", runbook: RUNBOOK },
  });
  await cluster.put("queries/everywhere", { query: "max(connections) >= 0" });
  await cluster.put("queries/mean", { query: "avg(connections) > 1" });
  await cluster.put("queries/few", {
    query: "sum(connections) < 0.5",
    annotations: { runbook: RUNBOOK },
  });
  await cluster.put("queries/each", {
    query: 'sum by (id) (connections{pool="p1"}) within 5%',
  });
  return cluster.url;
});

const read = async (path) => (await fetch(`${cluster.url}/v1/${path}`)).json();
const texts = (selector) => page.locator(selector).allTextContents();
const question = () => page.getByLabel("Question");

/** A question is answered once, and a busy machine can make that answer miss servers. */
async function askUntil(headline) {
  for (let tries = 1; !headline.test(await page.textContent("#asked .headline")); tries++) {
    assert.ok(tries < MOST_TRIES, `no answer was like ${headline}`);
    const replied = page.waitForResponse("**/v1/ask");
    await press("Ask");
    await (await replied).finished();
    await page.evaluate(() => new Promise(requestAnimationFrame));
  }
}

/** Renders the incidents of the last 100 s. There is an answer every 2 s for the 300 s before. */
async function incidentsOf({ outage: [from, until], spikes = 0, recordedFrom = 0 }) {
  await visit("ask");
  return page.evaluate(
    async ([from, until, spikes, recordedFrom]) => {
      const { Timeline } = await import("/console/data/timeline.js");
      const { recent } = await import("/console/charts/band.js");
      const { incidents } = await import("/console/views/incidents.js");
      const { html } = await import("/console/ui/dom.js");
      const timeline = new Timeline();
      for (let second = recordedFrom; second < 300; second += 2) {
        const isOut = from <= second && second < until;
        const state = isOut
          ? { status: "unavailable", reason: "zone_silent" }
          : { status: "bounded" };
        timeline.addAnswer({
          ...state,
          timestamp_us: second * 1e6,
          expires_us: (second + 3) * 1e6,
        });
      }
      for (let spike = 0; spike < spikes; spike++) {
        timeline.addSpike({ source: "s1", lo: 5, from_us: 290e6 + spike });
      }
      return html("div", incidents(recent(timeline, 100e6, 300e6), "")).textContent;
    },
    [from, until, spikes, recordedFrom],
  );
}

test("the time before a changed bound is said to have no record", async () => {
  await cluster.put("queries/calm", { query: 'sum(connections{region="us-east"}) within 50%' });
  await visit("queries/calm");
  await press("Change bound");
  await page.keyboard.type("60%\n");
  await see("#detail-head", /within 60%.*bounded/);

  assert.match(await page.textContent("#events"), /No record before \d\d:/);
  assert.doesNotMatch(await page.textContent("#events"), /None in this window/);
});

test("spikes do not push an outage out of the list", async () => {
  const text = await incidentsOf({ outage: [220, 240], spikes: 50 });

  assert.match(text, /Zone silent for 20 s.*20 earlier spikes are not listed/);
});

test("an outage that began before the window keeps its start", async () => {
  assert.match(await incidentsOf({ outage: [140, 240] }), /Zone silent for 100 s/);
});

test("an outage that began before the record is not given a start", async () => {
  const text = await incidentsOf({ outage: [0, 240], recordedFrom: 220 });

  assert.match(text, /Zone silent for at least 20 sby \d\d:.*No record before/);
});

test("a window that is all on record and bounded is calm", async () => {
  assert.match(await incidentsOf({ outage: [0, 100] }), /None in this window/);
});

test("the top bar says when the alerts or the cluster's health cannot be read", async () => {
  await page.route(/v1\/(alerts|status)/, (route) => route.fulfill({ status: 503, json: {} }));
  await visit("board");

  await see("#pages a", "Alertsnot known");
  await see("#pages a", "Clusternot known");
});

test("a board's address keeps its window", async () => {
  await visit("board/total-egress");
  await press("15 min");
  await page.getByLabel("Query to add").fill("mean");
  await press("Add");
  await see(".tile h2", "mean");
  await page.reload();
  await see(".tile h2", "mean");

  assert.deepEqual(await texts("#board-tools [aria-pressed=true]"), ["15 min"]);
});

test("queries are found by a matcher without quotes, a group's value and an alert's label", async () => {
  await visit("queries");
  for (const [search, found] of [
    ["pool=p1 sum", /^each$/],
    ["region=latam max", /^busy$/],
    ["team=edge", /^busy$/],
    [`${pooled.at(-1)} each`, /^each$/],
  ]) {
    await page.locator("#search").fill("no such thing");
    await see("#no-queries", "No query matches");
    await page.locator("#search").fill(search);
    await see(".query");
    assert.match((await texts(".query > strong")).join(""), found, search);
  }
});

test("a search that could not read the groups does not say that nothing matches", async () => {
  await page.route("**/v1/groups?*", (route) => route.fulfill({ status: 503, json: {} }));
  await visit("queries");
  await page.locator("#search").fill("latam");

  await see("#finder", "Groups were not searched");
  assert.doesNotMatch(await page.textContent("#finder"), /No query matches/);
});

test("every group of a large table can be found and listed", async () => {
  await visit("queries/each");
  await press(`List all ${pooled.length}`);
  await page
    .locator("#groups tbody tr")
    .nth(pooled.length - 1)
    .waitFor();
  await page
    .locator("#groups")
    .getByLabel("Search groups")
    .fill(`id=${pooled.at(-1)}`);

  await see("#groups", `1 of ${pooled.length} match`);
  await see("#groups tbody", new RegExp(`^id=${pooled.at(-1)}\\D`));
});

test("an alert's page has its runbook, its words and its servers at fault", async () => {
  await visit("queries/busy/region%3Dus-east");

  await see("#alert", /team=edge.*Busy in us-east.*Servers at faults\d+, /);
  assert.equal(await page.locator("#alert a", { hasText: RUNBOOK }).count(), 1);
  assert.doesNotMatch(await page.textContent("#alert"), /latam/);
});

test("an alert that is not firing has its runbook on its page", async () => {
  await visit("queries/few");

  await see("#alert a", RUNBOOK);
});

test("an alert is found by a server that it names, at fault or missing", async () => {
  await cluster.put("queries/one", { query: 'max(connections{id=~"s0|s777"}) >= 0' });
  await visit("alerts");
  await see(".alert", /^one.*Servers at faults777/);
  for (const server of ["s777", "s0"]) {
    await page.getByLabel("Search alerts").fill("no such thing");
    await see("#alerts", "None matches");
    await page.getByLabel("Search alerts").fill(server);
    await see(".alert", /^one/);
  }
});

test("an alert that certainly holds is to be acted on, though a server is missing", async () => {
  await visit("queries/everywhere");
  const shown = page.locator(".explanation", { hasText: "Act on" });

  assert.match(await shown.textContent(), /Act onThe alert\. It fires whatever/);
});

test("no cost is estimated for the bounds of a max, and a sum's never rise", async () => {
  await visit("queries/worst-errors");
  await press("Change bound");
  await see("#editor-help", "Clock error takes");
  await page.screenshot({ path: `${SCREENSHOTS}cost-of-a-max.png` });
  assert.equal(await page.locator("#editor-help table").count(), 0);

  await page.locator("#editor [name=query]").fill("sum(egress_mbps) within 0.1%");
  await see("#editor-help table", "within 0.1%");
  const costs = await page
    .locator("#editor-help progress")
    .evaluateAll((bars) => bars.map((bar) => Number(bar.getAttribute("value"))));
  assert.deepEqual(
    costs,
    costs.toSorted((a, b) => b - a),
  );
});

test("a cost that is not yet known is asked for again", async () => {
  const json = { members: 1, measured: 0 };
  await page.route("**/v1/explain", (route) => route.fulfill({ json }), { times: 1 });
  await visit("queries/total-egress");
  await press("Change bound");

  await see("#editor-help table", "within 1%");
});

// This test comes before any other question, since that would start the library's record.
expectedToFail(3282, "a question reads the past of a gauge of the library", async () => {
  await sleep(Math.max(0, startedAtMs + 20_000 - Date.now()));
  await ask("sum(error_rate offset 20s)");
  await see("#asked .headline");

  assert.match(await page.textContent("#asked .headline"), /usable/);
});

test("declared metrics are offered before the fleet has replied", async () => {
  await hold("**/api/v1/label/**");
  await visit("ask");
  await question().pressSequentially("sum(conn");

  await see("#completions", "connections");
});

test("Tab waits in the field for names that are on their way", async () => {
  const release = await hold("**/api/v1/labels");
  await visit("ask");
  await question().pressSequentially("sum by (regi");
  await question().press("Tab");
  assert.equal(await page.evaluate(() => document.activeElement.id), "question");
  await see("#completions", "Asking the fleet");
  release();

  await page.waitForFunction(() => document.activeElement.value === "sum by (region");
});

test("completing in the middle of a name or a value replaces all of it", async () => {
  await visit("ask");
  for (const [before, after, completed] of [
    ["sum(con", "ections) by (site)", "sum(connections) by (site)"],
    ['{region="us-e', 'ast", pool="p0"}', '{region="us-east", pool="p0"}'],
  ]) {
    await question().fill(after);
    await question().press("Home");
    await question().pressSequentially(before);
    await see("#completions [role=option]");
    await question().press("Tab");
    assert.equal(await question().inputValue(), completed);
  }
});

test("an alert leads to all its servers at fault, in its own group", async () => {
  await visit("alerts");
  const row = page.locator(".alert", { hasText: /^busyregion=us-east/ });
  await row.getByRole("link", { name: /^and \d+ more$/ }).click();
  await askUntil(new RegExp(`Coverage${eastern.length} of`));

  const listed = (await texts("#asked tbody .group")).map((text) => text.replace("server=", ""));
  assert.deepEqual(listed.toSorted(), eastern.toSorted());
});

test("an alert on a mean leads to its greatest contributors", async () => {
  await visit("queries/mean");
  await page.getByRole("link", { name: "and perhaps more" }).click();
  await askUntil(/listed first/);

  await page.locator("#asked tbody tr").nth(99).waitFor();
});

test("a question about a past that was not recorded says why, and what to do", async () => {
  await visit("ask");
  await see("#asked", /library/);
  await ask("sum(connections offset 10m)");

  await see("#asked", /library may have no record of a declared gauge.*register it as a query/);
});

test("all the missing servers of a query can be listed", async () => {
  await cluster.put("queries/young", { query: "sum(egress_mbps offset 1h) within 5%" });
  await visit("queries/young");
  await press(`List all ${SOURCES.toLocaleString("en")} missing`);

  await see(".missing-list", /\bs0\b.*\bs1099\b/);
  await cluster.delete("queries/young");
});

test("an alert leads to over 1,000 servers at fault", async () => {
  await visit("queries/everywhere");
  await page
    .locator("#alert")
    .getByRole("link", { name: /^and \d+ more$/ })
    .click();
  // A question is answered once, and a busy machine can make that answer miss servers.
  for (let tries = 1; ; tries++) {
    await see("#asked", /Answered: 2 of 2/);
    if (/1,099 groups/.test(await page.textContent("#asked .headline"))) {
      break;
    }
    assert.ok(tries < MOST_TRIES, "no answer had every server");
    await press("Ask");
    await see("#asked", "Asking the fleet");
  }

  await press("List all 1,099");
  await page.locator("#asked tbody tr").nth(1098).waitFor();
  const living = Array.from({ length: SOURCES - 1 }, (_, n) => `server=s${n + 1}`);
  assert.deepEqual((await texts("#asked tbody .group")).toSorted(), living.toSorted());
  await see("#asked .explanation", /Missings0What/);
});

test("an alert is found by any of its servers at fault", async () => {
  await visit("alerts");
  await see(".alert", /^busyregion=us-east.*and \d+ more/);
  const { alerts } = await read("alerts?search=busy");
  const named = alerts.flatMap(({ servers }) => servers).join();
  const others = eastern.filter((id) => !named.includes(id)).slice(-5);
  const counts = await Promise.all(
    others.map(async (id) => (await read(`alerts?search=busy+${id}`)).firing),
  );

  assert.deepEqual(counts, [1, 1, 1, 1, 1]);
  await page.getByLabel("Search alerts").fill(`busy ${others[0]}`);
  await see(".alert", new RegExp(`^busyregion=us-east.*Also at fault${others[0]}`));
});

test("an alert that names only some of its servers is not found by an innocent one", async () => {
  // Every server but s1099 is at fault, and that one is a member too.
  const query = 'count(connections >= 0 unless connections{id="s1099"}) > 5';
  await cluster.put("queries/most", { query });
  await visit("alerts");
  await see(".alert", /^most.*and \d+ more/);

  await page.getByLabel("Search alerts").fill("most s1099");
  await see("#alerts", "None matches");
  await cluster.delete("queries/most");
});
