// Real processes for the console to look at: a catalog, a coordinator with its relay, and agents.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { posted, startNeighbours } from "./neighbours.js";

const LEEWAY = fileURLToPath(new URL("../../../../../leeway", import.meta.url));
const PATIENCE_MS = 120_000;

/** Offsets from the first port. The catalog takes four, and each agent one for StatsD. */
const PORT = { catalog: 0, links: 4, http: 5, relay: 6, statsd: 7, count: 12 };

export class Cluster {
  #folder = mkdtempSync(join(tmpdir(), "leeway-console-"));
  #processes = new Map();
  #statsdPorts = new Map();
  #statsd = createSocket("udp4");
  #firstPort;
  #neighbours;

  get url() {
    return `http://${this.#address("http")}`;
  }

  /** Starts a cluster with TLS and no sources. Resolves to its URL and its administrator's token. */
  async startSecured() {
    this.#firstPort = await freePorts(PORT.count);
    const keys = join(this.#folder, "keys");
    execFileSync(LEEWAY, ["init", keys]);
    this.#runCatalog(`--credentials=${keys}/catalog`);
    this.#runCoordinator(`--credentials=${keys}/coordinator`);
    const status = ["status", `--server=${this.#address("http")}`];
    const token = readFileSync(join(keys, "admin.token"), "utf8").trim();
    const env = { ...process.env, LEEWAY_CA: join(keys, "ca.pem"), LEEWAY_TOKEN: token };
    await until(async () => execFileSync(LEEWAY, status, { env, stdio: "pipe" }));
    return { url: `https://${this.#address("http")}`, token };
  }

  /** Starts a cluster with no sources, whose catalog has the members catalog1 to catalog3. */
  async startReplicated() {
    this.#firstPort = await freePorts(PORT.count + 8);
    const offsets = [PORT.catalog, PORT.count, PORT.count + 4];
    const members = offsets.map((offset) => `127.0.0.1:${this.#firstPort + offset}`).join(",");
    for (const id of [1, 2, 3]) {
      const data = `--data=${join(this.#folder, `catalog${id}`)}`;
      this.#run(
        `catalog${id}`,
        "catalog",
        `--id=${id}`,
        `--members=${members}`,
        data,
        "--bootstrap",
      );
    }
    const addresses = [`--listen=${this.#address("links")}`, `--http=${this.#address("http")}`];
    const state = `--state-dir=${join(this.#folder, "c1")}`;
    this.#run("c1", "coordinator", "--id=c1", `--catalog=${members}`, state, ...addresses);
    await until(async () => (await fetch(`${this.url}/readyz`)).ok);
  }

  /** Runs `leeway up`, whose simulated fleet has one dead server, s0. Stop it with `stopFleet`. */
  async startFleet(sources) {
    this.#firstPort = await freePorts(PORT.count);
    this.#run("up", "up", `--sources=${sources}`, `--port=${this.#firstPort + PORT.http}`);
    await until(async () => {
      const answer = await (await fetch(`${this.url}/v1/queries/total-egress/answer`)).json();
      const { total } = await (await fetch(`${this.url}/v1/sources?limit=1`)).json();
      return total === sources && answer.members === sources && answer.missing === 1;
    });
  }

  /** `leeway up` must stop its own processes, so it is not killed. */
  async stopFleet() {
    const up = this.#processes.get("up");
    await (up?.kill("SIGTERM") && once(up, "exit"));
    this.stop();
  }

  /** Starts an agent for each entry of `loads`, and resolves when its value has been counted. */
  async start(loads) {
    this.#firstPort = await freePorts(PORT.count);
    this.#runCatalog();
    this.#neighbours = await startNeighbours();
    this.#runCoordinator(
      `--relay-listen=${this.#address("relay")}`,
      `--alertmanager=${this.#neighboursUrl()}`,
    );
    await this.put("metrics/load", { unit: "jobs", min: 0, max: 1000, resolution: 0.1 });
    Object.keys(loads).forEach((id) => this.#runAgent(id));
    await this.put("queries/total", { query: "sum(load) within 1" });
    await until(async () => {
      Object.entries(loads).forEach(([id, load]) => this.setLoad(id, load));
      const answer = await (await fetch(`${this.url}/v1/queries/total/answer`)).json();
      return answer.status === "bounded" && answer.members === this.#statsdPorts.size;
    });
  }

  put(path, body) {
    return this.#write("PUT", path, JSON.stringify(body));
  }

  delete(path) {
    return this.#write("DELETE", path);
  }

  /** Like any client, it tries again while the coordinator is out of reach or says 503. */
  async #write(method, path, body) {
    const headers = { "Leeway-After-Sequence": "0" };
    const response = await until(async () => {
      const reply = await fetch(`${this.url}/v1/${path}`, { method, body, headers });
      headers["Leeway-After-Sequence"] = reply.headers.get("Leeway-Sequence") ?? "0";
      return reply.status !== 503 && { ok: reply.ok, text: await reply.text() };
    });
    assert.ok(response.ok, response.text);
  }

  /** Resolves to what Alertmanager is sent for an alert. */
  pageOf(name) {
    return until(async () => posted.get(name) ?? false);
  }

  setLoad(agent, value) {
    this.#statsd.send(`load:${value}|g`, this.#statsdPorts.get(agent), "127.0.0.1");
  }

  signal(name, signal) {
    this.#processes.get(name).kill(signal);
  }

  stop() {
    this.#processes.forEach((child) => child.kill("SIGKILL"));
    this.#statsd.close();
    this.#neighbours?.close();
    rmSync(this.#folder, { recursive: true, maxRetries: 5 });
  }

  #runCatalog(...options) {
    const members = `--members=${this.#address("catalog")}`;
    const data = `--data=${join(this.#folder, "catalog")}`;
    this.#run("catalog", "catalog", "--id=1", members, data, "--bootstrap", ...options);
  }

  #runCoordinator(...options) {
    this.#run(
      "c1",
      "coordinator",
      "--id=c1",
      `--catalog=${this.#address("catalog")}`,
      `--listen=${this.#address("links")}`,
      `--http=${this.#address("http")}`,
      `--state-dir=${join(this.#folder, "c1")}`,
      ...options,
    );
  }

  #runAgent(id) {
    const port = this.#firstPort + PORT.statsd + this.#statsdPorts.size;
    const file = join(this.#folder, `${id}.toml`);
    const settings = [
      `id = "${id}"`,
      `relays = ["${this.#address("relay")}"]`,
      `labels.site = "ams"`,
      `statsd.listen = "127.0.0.1:${port}"`,
      `statsd.max_silence = "900s"`,
      `statsd.gauges.load = "load"`,
      `statsd.job = "queue"`,
      `[[prometheus]]`,
      `job = "web"`,
      `url = "${this.#neighboursUrl()}/metrics"`,
    ];
    writeFileSync(file, settings.join("\n"));
    this.#statsdPorts.set(id, port);
    this.#run(id, "agent", `--config=${file}`);
  }

  #run(name, ...words) {
    const env = { ...process.env, LEEWAY_LOG: "error" };
    this.#processes.set(
      name,
      spawn(LEEWAY, words, { env, stdio: ["ignore", "ignore", "inherit"] }),
    );
  }

  #neighboursUrl() {
    return `http://127.0.0.1:${this.#neighbours.address().port}`;
  }

  #address(use) {
    return `127.0.0.1:${this.#firstPort + PORT[use]}`;
  }
}

/** Resolves to the first result that is not false. */
async function until(check) {
  const deadlineMs = Date.now() + PATIENCE_MS;
  while (Date.now() < deadlineMs) {
    const result = await check().catch(() => false);
    if (result) {
      return result;
    }
    await sleep(250);
  }
  throw new Error(`gave up waiting for ${check}`);
}

/** The first of some consecutive ports, below those that go to outgoing connections. */
async function freePorts(count) {
  const first = randomInt(10_000, 30_000);
  const free = await Promise.all(
    Array.from({ length: count }, (_, index) => isFree(first + index)),
  );
  return free.every(Boolean) ? first : freePorts(count);
}

function isFree(port) {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}
