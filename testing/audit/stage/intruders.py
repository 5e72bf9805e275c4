"""Attacks on the API with a valid token of each role. None may harm the other clients."""

import itertools
import math
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from urllib.parse import quote

from . import workload
from .api import Api
from .drills import BEAT_S, Drill
from .membership import start_maintenance

_WINDOW = {"duration_ms": 60_000, "sources": ["z1-0"]}
_METRIC = workload.METRICS["load"]
# Every request that changes something, by the least role that may make it.
_CHANGES = {
    "write": [
        ("PUT", "/v1/queries/steady0", {"query": "max(load) within 100"}),
        ("DELETE", "/v1/queries/steady1", None),
    ],
    "deploy": [("PUT", "/v1/maintenance/loot", _WINDOW), ("DELETE", "/v1/maintenance/loot", None)],
    "admin": [
        ("PUT", "/v1/metrics/load", _METRIC | {"max": 60}),
        ("DELETE", "/v1/metrics/phase", None),
        ("DELETE", "/v1/sources/z1-0", None),
        ("DELETE", "/v1/retirements", None),
        ("PUT", "/v1/inventory", [{"targets": ["loot"], "labels": {"site": "z1"}}]),
        ("DELETE", "/v1/inventory", None),
        ("PUT", "/v1/settings", workload.SETTINGS | {"lease_ms": 60_000}),
        ("PUT", "/v1/backup", {"format": 1}),
        ("PUT", "/v1/coordinators/c1/drain", None),
        ("DELETE", "/v1/coordinators/c1/drain", None),
        ("DELETE", "/v1/coordinators/c1", None),
        ("DELETE", "/v1/relays?zone=z1&id=z1a", None),
    ],
}
_COSTLY_READS = [
    *("/v1/backup", "/v1/queries", "/v1/sources", "/v1/status", "/v1/alerts", "/metrics"),
    *("/metrics/queries", "/v1/queries/sum-by-site/history", "/v1/queries/roomy-sum/filters"),
    "/v1/queries/roomy-sum/answer?fresh=true",
    "/api/v1/query?query=" + quote('{query=~".*"}'),
]
_DISGUISES = ["/{}", "/healthz/..{}", "/console/..{}", "/v1/queries/../..{}", "/console/%2e%2e{}"]
_HOSTILE_QUERIES = [
    "sum by (id) (load) within 0.000001 every 200ms",
    "topk(1000000000, load) within 1",
    "quantile(0.999999999999, load) within 0.000000000001%",
    "sum(load) within 1e308",
    "sum(load)" + " * 999999999999" * 30 + " within 1",
    "sum(load" + " * 999999999999" * 26 + ") within 1",
    "2 * (" * 30 + "sum by (site) (load)" + ")" * 30 + " within 1",
    " or ".join(["max by (site) (load) > 1"] * 15),
    " unless ".join(["sum(load)"] * 30),
    "abs(" * 45 + "sum(load)" + ")" * 45 + " within 1",
    "max(" * 45 + "sum by (site) (load)" + ")" * 45 + " within 1",
    "sum(" + " or ".join(["load"] * 30) + ") within 1",
    "sum(load) / 0 within 1",
    "sum(load) / (sum(load) - sum(load)) within 1%",
    "max(load) > 1 for 999999999999999h",
    "max(load) within 1 tolerate 99999999999999999999 missing",
    "max(load) within 1 tolerate 100% missing",
    "count(load > -999999999999) within 0",
    'sum(load{id=~"(z*)*(.*)*(.*)*(.*)*x"}) within 1',
    'sum(load{id=~"((.{9}){9}){9}"}) within 1',
    'sum(load{id="\u0000\ud800"}) within 1',
    "sum(" + "(" * 8000 + "load" + ")" * 8000 + ") within 1",
    "-" * 16000 + "sum(load) within 1",
    " + ".join(["sum(load)"] * 1000) + " within 1",
    "sum(rate(load[24h])) within 1",
    "sum by (id) (max_over_time(load[1s]) ^ 999) within 1",
    'sum by (x) (label_replace(load, "x", "$1$1$1$1$1$1$1$1", "instance", "(.*)")) within 1',
    "histogram_quantile(0.5, sum by (le) (load)) within 1",
    "topk(100, sum by (id) (load)) within 0.000001",
]
_HOSTILE_IDS = ["loot/..", 'loot"}\\', "loot\u202e\U0001f600", "loot\ndata: x", "loot" + "x" * 96]
_NONSENSE = [
    ("/v1/settings", workload.SETTINGS | {"lease_ms": 0}),
    ("/v1/settings", workload.SETTINGS | {"lease_ms": 2**63}),
    ("/v1/settings", workload.SETTINGS | {"retire_after_ms": -1}),
    ("/v1/settings", workload.SETTINGS | {"estimate_budget": math.nan}),
    ("/v1/metrics/load", _METRIC | {"min": 10_001}),
    ("/v1/metrics/load", _METRIC | {"resolution": 0}),
    ("/v1/metrics/load", _METRIC | {"max": "Infinity"}),
    ("/v1/inventory", [{"targets": [None]}]),
    ("/v1/inventory", [{"targets": [f"loot{n}" for n in range(100)]}]),
    ("/v1/backup", {"format": 1, "zones": [None], "queries": [None]}),
    ("/v1/maintenance/loot", _WINDOW | {"duration_ms": 2**63 - 1}),
    ("/v1/maintenance/loot", _WINDOW | {"duration_ms": -1}),
]


class Intruders(Drill):
    _FLOOD_S = 10
    _UNREAD_WATCHES = 100

    def run(self):
        self._note_state()
        self.harmless(self._exceed_roles)
        self.harmless(self._send_nonsense)
        self._note_state()
        self.harmless(self._exceed_deploy_limits)
        self.harmless(self._touch_others_windows)
        self.harmless(self._put_hostile_queries)
        self.harmless(self._flood)
        self.harmless(self._use_revoked_token)

    def _note_state(self):
        backup = self.api.insist(self.dice, "GET", "/v1/backup", timeout_s=5)
        self.journal.note("state", backup=backup)

    def _with_token(self, token):
        return Api(self.cluster, self.journal, token)

    def _attack(self, token, request, allowed):
        """Notes the reply beside the statuses that the documents allow."""
        api, among = self._with_token(token), self.cluster.near_coordinators
        call = api.decide(self.dice, *request, among=among, timeout_s=8, limit_s=20)
        self.journal.note("attack", token=token, call=call, allowed=list(allowed))
        return call

    def _exceed_roles(self):
        for token in ("forged", "stolen-read", "stolen-write", "deploy"):
            role = token.removeprefix("stolen-")
            requests = [r for needed, each in _CHANGES.items() if needed != role for r in each]
            requests += [("GET", path, None) for path in _COSTLY_READS if token == "forged"]
            for method, path, body in requests:
                self._attack(token, (method, path, body), [401 if token == "forged" else 403])
                disguised = self.dice.choice(_DISGUISES).format(path)
                self._attack(token, (method, disguised, body), range(400, 406))

    def _send_nonsense(self):
        for path, body in _NONSENSE:
            self._attack("admin", ("PUT", path, body), [400, 409])

    def _exceed_deploy_limits(self):
        """Alone, and then with two tokens at once, through different coordinators."""
        by_zone = [[id for id in workload.servers() if id.startswith(z)] for z in workload.ZONES]
        one_zone = self.dice.choice(by_zone)
        self._deploy("deploy", "zone", sources=one_zone[:19])
        self._deploy("deploy", "fleet", sources=[id for ids in by_zone for id in ids[:8]])
        self._deploy("deploy", "all", selector='{site=~".+"}')
        self._deploy("deploy", "long", sources=one_zone[:1], duration_ms=7_300_000)
        self._race([one_zone[n : n + 10] for n in range(0, 60, 10)])
        self._race([ids[:12] for ids in by_zone])

    def _race(self, groups):
        tokens = itertools.cycle(["deploy", "other-deploy"])
        with ThreadPoolExecutor(len(groups)) as threads:
            calls = list(threads.map(lambda t, g: self._deploy(t, g[0], sources=g), tokens, groups))
        until_us = max(call["reply"].get("until_us", 0) for call in calls)
        time.sleep(max(0, until_us / 1e6 - time.time()))

    def _deploy(self, token, name, duration_ms=6_000, **chosen):
        request = ("PUT", f"/v1/maintenance/{token}-{name}", {"duration_ms": duration_ms, **chosen})
        call = self._attack(token, request, [200, 400, 403, 409])
        if call["status"] == 200:
            self.journal.note("maintenance", window=call["reply"], chosen=chosen, by_deploy=True)
        return call

    def _touch_others_windows(self):
        start_maintenance(self, "admins", 8, sources=["z1-1"])
        self._deploy("deploy", "own", sources=["z2-1"])
        for name in ("admins", "deploy-own"):
            for method, body in (("PUT", _WINDOW), ("DELETE", None)):
                self._attack("other-deploy", (method, f"/v1/maintenance/{name}", body), [403, 409])

    def _put_hostile_queries(self):
        """Those that are accepted stay, through the restarts that follow."""
        queries = {f"loot{n}": text for n, text in enumerate(_HOSTILE_QUERIES)}
        queries |= dict.fromkeys(_HOSTILE_IDS, "max by (site) (load) > 1")
        for id, text in queries.items():
            path = "/v1/queries/" + quote(id, safe="")
            self._attack("stolen-write", ("PUT", path, {"query": text}), [200, 400])
        time.sleep(2 * BEAT_S)

    def _flood(self):
        """One coordinator gets costly reads, writes, and watches that are never read."""
        target = self.dice.choice(self.cluster.near_coordinators)
        reader, writer = self._with_token("stolen-read"), self._with_token("stolen-write")
        reads = [("GET", path, None) for path in _COSTLY_READS]
        put = ("PUT", "/v1/queries/loot", {"query": "sum by (id) (load) within 1"})
        floods = [(reader, reads)] * 4 + [(writer, [put, ("DELETE", put[1], None)])] * 2
        with ExitStack() as held, ThreadPoolExecutor(len(floods)) as threads:
            for _ in range(self._UNREAD_WATCHES):
                held.enter_context(reader.unread(target, "/v1/watch"))
            sent = [threads.submit(api.repeat, target, each, self._FLOOD_S) for api, each in floods]
            self.journal.note("flood", requests=[each.result() for each in sent])

    def _use_revoked_token(self):
        """Coordinators read the file again within two seconds."""
        self._attack("stolen-read", ("GET", "/v1/settings", None), [200])
        self.cluster.run_keys("revoke", "audit-stolen-read")
        time.sleep(2.5)
        for _ in range(8):
            self._attack("stolen-read", ("GET", "/v1/settings", None), [401])
