#!/usr/bin/env python3
"""Starts a secure cluster on loopback, attacks it with one token, and says how another token fared.

    testing/tools/time-attacks.py LEEWAY IDLE_SOURCES [ATTACK...]

LEEWAY is the command to run, such as ./leeway. The cluster has three coordinators, a relay and ten agents with
50 series each. The idle sources never report, and only make the roster large. With no attack named, all are made.
"""
import collections
import http.client
import http.server
import json
import random
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

SECONDS = 15
AGENTS = 10
KEYS = 50


def nest(core, wrapper, depth):
    for _ in range(depth):
        core = wrapper.replace("@", core)
    return core


BY_KEY = 'sum by (k) (m{site="a"})'
LONG_LABELS = f'label_replace({BY_KEY}, "k", "{"$1" * 100}", "k", "(.*)")'
REPLACEMENTS = nest(LONG_LABELS, f'label_replace(@, "j", "x", "k", "(?:.*){{200}}[{"y" * 700}]")', 18)
UNICODE = "(?i)" + "\\PL|" * 97
UNICODE_SELECTOR = "{" + ",".join(f"site!~`{UNICODE}{n}`" for n in range(16)) + "}"


def put(name, query):
    return "writer", "PUT", f"/v1/queries/{name}", {"query": query + " within 1%"}


def explain(query):
    return "reader", "POST", "/v1/explain", {"query": query + " within 1%"}


def sixteen(term):
    return " + ".join(term.replace("N", str(n)) for n in range(16))


# Each is a number of connections, a number of requests, and the request that has a given number.
ATTACKS = {
    "none": (1, 0, None),
    "nest": (1, 1, lambda n: put("nest", REPLACEMENTS)),
    "unicode": (1, 10**9, lambda n: explain(f"sum(load{UNICODE_SELECTOR}) + max(load{UNICODE_SELECTOR})")),
    "nests": (8, 1000, lambda n: put(f"nest{n}", nest(BY_KEY, f'label_replace(@, "j", "{n}", "k", "(.*)-(.*)")', 19))),
    "sums": (8, 2000, lambda n: put(f"sum{n}", nest(BY_KEY, f"abs(@ + {n})", 45))),
    "moderate": (8, 3000, lambda n: put(f"moderate{n}", f"max(abs(abs(abs(abs(abs(abs(abs(abs({BY_KEY})))))))) + {n})")),
    "deep": (32, 10**9, lambda n: explain(nest("sum by (k) (m)", "sum without (j) (@)", 90))),
    "searches": (8, 10**9, lambda n: put(f"search{n}", sixteen(f'sum(load{{id=~"(.*){{8}}N-{n}"}})'))),
    "search": (8, 10**9, lambda n: put(f"search{n}", f'sum(load{{id=~"(.*){{8}}{n}"}})')),
    "explains": (8, 10**9, lambda n: explain(sixteen(f'sum by (pool) (load{{id!="{n}-N"}})'))),
    "groups": (8, 10**9, lambda n: put(f"group{n}", nest(sixteen("sum by (pool) (load)"), f"@ + {n}", 60))),
    "churn": (256, 10**9, lambda n: put(f"churn{n % 256}", f'sum(load{{id!="{n}"}})')),
    "watches": (64, 10**9, lambda n: ("reader", "GET", "/v1/watch", None) if n > 3000 else put(f"w{n}", "sum(load)")),
    "selectors": (8, 10**9, lambda n: ("reader", "GET", "/api/v1/series?" + "match[]=%7Bquery=~'(.*)%7B60%7Dx'%7D&" * 32, None)),
}


class Exporter(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        page = "".join(f'm{{k="key{self.path[1:]}-{key}"}} 1\n' for key in range(KEYS)) + "one 1\n"
        self.send_response(200)
        self.end_headers()
        self.wfile.write(page.encode())

    def log_message(self, *_):
        pass


class Cluster:
    sequence = "0"

    def __init__(self, leeway, folder):
        self.leeway, self.folder, self.processes = leeway, folder, {}
        self.base = random.randrange(10_000, 30_000, 100)
        self.run("init", f"{folder}/keys", "--hosts", "127.0.0.1", "--zones", "z")
        self.tls = ssl.create_default_context(cafile=f"{folder}/keys/ca.pem")
        self.tokens = {"admin": open(f"{folder}/keys/admin.token").read().strip()}
        for name, role in ("writer", "write"), ("reader", "read"), ("bystander", "read"):
            self.tokens[name] = self.run("keys", "--dir", f"{folder}/keys", "token", name, role)

    def run(self, *arguments):
        return subprocess.run([self.leeway, *arguments], check=True, capture_output=True, text=True).stdout.strip()

    def spawn(self, name, *arguments):
        log = open(f"{self.folder}/{name}.log", "a")
        self.processes[name] = subprocess.Popen([self.leeway, *arguments], stdout=log, stderr=log)

    def at(self, offset):
        return f"127.0.0.1:{self.base + offset}"

    def start(self):
        keys = f"{self.folder}/keys"
        self.spawn("catalog", "catalog", "--id=1", f"--members={self.at(30)}", f"--data={self.folder}/data",
                   f"--credentials={keys}/catalog", "--bootstrap")
        self.start_coordinators()
        self.spawn("relay", "relay", "--zone=z", f"--listen={self.at(20)}", f"--credentials={keys}/relays/z",
                   "--coordinators=" + ",".join(self.at(10 + n) for n in range(3)))
        http.server.ThreadingHTTPServer.request_queue_size = 10 * AGENTS
        exporter = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Exporter)
        threading.Thread(target=exporter.serve_forever, daemon=True).start()
        key_files = self.run("keys", "--dir", keys, "source", "z", *(f"s{n}" for n in range(AGENTS))).split()
        for n, key_file in enumerate(key_files):
            with open(f"{self.folder}/s{n}.toml", "w") as config:
                config.write(f'id = "s{n}"\nrelays = ["{self.at(20)}"]\nkey_file = "{key_file}"\n[labels]\nsite = "a"\n'
                             f'[[prometheus]]\nurl = "http://127.0.0.1:{exporter.server_port}/{n}"\n')
            self.spawn(f"s{n}", "agent", f"--config={config.name}")

    def start_coordinators(self):
        for n in range(3):
            self.spawn(f"c{n}", "coordinator", f"--id=c{n}", f"--listen={self.at(10 + n)}", f"--http={self.at(n)}",
                       f"--catalog={self.at(30)}", f"--credentials={self.folder}/keys/coordinator")

    def stop(self, names):
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()

    def connect(self, timeout=20):
        return http.client.HTTPSConnection("127.0.0.1", self.base, timeout=timeout, context=self.tls)

    def call(self, connection, token, method, path, body=None):
        """Returns the status and the reply, or the name of the failure and nothing."""
        try:
            headers = {"Authorization": "Bearer " + self.tokens[token], "Leeway-After-Sequence": self.sequence}
            connection.request(method, path, body and json.dumps(body), headers)
            reply = connection.getresponse()
            self.sequence = reply.getheader("Leeway-Sequence", self.sequence)
            if path == "/v1/watch":
                connection.close()
                return reply.status, {}
            return reply.status, json.loads(reply.read() or "{}")
        except (OSError, http.client.HTTPException) as failure:
            connection.close()
            return type(failure).__name__, {}

    def insist(self, *request, wanted=lambda reply: True):
        deadline = time.time() + 90
        while time.time() < deadline:
            status, reply = self.call(self.connect(), *request)
            if status == 200 and wanted(reply):
                return reply
            time.sleep(0.2)
        raise TimeoutError(f"{request[:3]}: {status} {reply}")

    def await_bounded(self):
        self.insist("bystander", "GET", "/v1/queries/honest/answer", wanted=lambda answer: answer["status"] == "bounded")


def prepare(cluster, idle):
    zones = [{"name": f"idle{zone}", "sources": [
        {"id": f"idle-{n:07}", "labels": {"site": f"site{zone}", "pool": f"p{n % 900}"}} for n in range(zone * 200, zone * 200 + 200)]}
        for zone in range(idle // 200)]
    cluster.insist("admin", "PUT", "/v1/backup", {
        "format": 1, "revision": 1, "settings": {"lease_ms": 2000, "retire_after_ms": 0}, "metrics": [], "queries": [], "zones": zones})
    cluster.insist("admin", "PUT", "/v1/metrics/load", {"min": 0, "max": 1000, "resolution": 1})
    cluster.insist("admin", "GET", "/v1/sources?limit=1", wanted=lambda page: page["total"] == idle + AGENTS)
    cluster.insist("admin", "PUT", "/v1/queries/honest", {"query": 'sum(one{site="a"}) within 1%'})
    cluster.await_bounded()


def attack(cluster, name):
    connections, requests, request = ATTACKS[name]
    numbers, end = iter(range(requests)), time.time() + SECONDS
    replies, seen, delays, ids = collections.Counter(), collections.Counter(), [], set()

    def send():
        connection = cluster.connect()
        while time.time() < end and (number := next(numbers, None)) is not None:
            token, method, path, body = request(number)
            status, reply = cluster.call(connection, token, method, path, body)
            replies[f"{status} {str(reply.get('error', ''))[:110]}".strip()] += 1
            if method == "PUT" and status != 400:
                ids.add(path)

    with ThreadPoolExecutor(connections) as senders:
        for _ in range(connections):
            senders.submit(send)
        connection = cluster.connect()
        while time.time() < end:
            began = time.time()
            status, answer = cluster.call(connection, "bystander", "GET", "/v1/queries/honest/answer")
            delays.append(1000 * (time.time() - began))
            seen[answer.get("reason", answer.get("status", status))] += 1
            time.sleep(0.05)
    delays.sort()
    print(f"{name}: {dict(replies.most_common(3))}\n  bystander {dict(seen)}; reads took {delays[len(delays) // 2]:.0f} ms,"
          f" and at most {delays[-1]:.0f}", flush=True)
    if ids:
        clean_up(cluster, sorted(ids))


def clean_up(cluster, paths):
    def describe():
        answers = [cluster.call(cluster.connect(5), "admin", "GET", path + "/answer") for path in paths[:: 1 + len(paths) // 20]]
        return dict(collections.Counter(answer.get("reason", answer.get("status", status)) for status, answer in answers))

    print("  a sample of its queries:", describe(), flush=True)
    cluster.stop(["c0", "c1", "c2"])
    began = time.time()
    cluster.start_coordinators()
    try:
        cluster.await_bounded()
        print(f"  after a restart the bystander was bounded in {time.time() - began:.0f} s", flush=True)
        time.sleep(6)
    except TimeoutError:
        print("  after a restart the bystander was not bounded in 90 s", flush=True)
    began = time.time()
    status, _ = cluster.call(cluster.connect(60), "admin", "DELETE", paths[0])
    print(f"  a delete gave {status} in {1000 * (time.time() - began):.0f} ms", flush=True)
    if status != 200:
        sys.exit(1)
    with ThreadPoolExecutor(8) as deleters:
        list(deleters.map(lambda path: cluster.insist("admin", "DELETE", path), paths[1:]))
    cluster.await_bounded()


def main():
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(sys.argv[1], folder)
        try:
            cluster.start()
            prepare(cluster, int(sys.argv[2]))
            for name in sys.argv[3:] or ATTACKS:
                attack(cluster, name)
        finally:
            cluster.stop(list(cluster.processes))


if __name__ == "__main__":
    main()
