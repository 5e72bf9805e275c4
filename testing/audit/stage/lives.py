"""Real daemons that join, restart, change their labels and leave, and the record of their runs.

Each server's weight is another power of two, so a sum of weights says exactly who was counted.
Its counter counts milliseconds, and its depth is 1 unless it is told to be deep.
"""

import json
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, HTTPServer
from multiprocessing.synchronize import Event
from typing import Any

from . import workload
from .api import FAILURES
from .clients import Actor
from .cluster import HTTP_PORT, RELAY_PORT, RELAYS, wait_until
from .drills import BEAT_S
from .guests import GuestCluster, GuestDrill
from .journal import now_us

IDS = [f"{workload.ZONES[n % 4]}-life{n}" for n in range(16)]
# These keep their ids through restarts. Each of the others starts once, as if it were autoscaled.
KEPT, AUTOSCALED = IDS[:4], IDS[4:]
TEAMS = ["red", "blue"]
DEEP = 1000
WINDOW_S = 60
MASS = {"unit": "x", "min": 0, "max": 2 ** len(IDS), "resolution": 1}
RATES = f'sum by (instance) (rate(work_total{{rack="living"}}[{WINDOW_S}s]))'
DEPTHS = f'max by (instance) (max_over_time(depth{{rack="living"}}[{WINDOW_S}s]))'
TOLERANT = f"tolerate {len(IDS)} missing"
_EXPORTER_PORT, _READINESS_PORT = 9200, 9300


def _weighing(metric: str, teams: list[str], by: str = "") -> dict[str, Any]:
    selector = 'rack="living"' + (f', team="{teams[0]}"' if teams != TEAMS else "")
    text = f"sum{by}({metric}{{{selector}}}) within 0.25 {TOLERANT}"
    return {"text": text, "where": [], "teams": teams}


# A server has its weight both as a series and as the declared gauge `mass`.
WEIGHINGS = {
    f"{metric}-{name}": _weighing(metric, teams, by)
    for metric in ("weight", "mass")
    for name, teams, by in (
        ("total", TEAMS, ""),
        ("by-team", TEAMS, " by (team) "),
        *((team, [team], "") for team in TEAMS),
    )
}


def export(actor: Actor, over: Event) -> None:
    """Serves the pages of one zone's servers, whether or not their daemons run."""
    zone = actor.name.removeprefix("exporters-")
    actor.cluster.network.move_to(zone)
    for id in (id for id in IDS if id.startswith(zone)):
        threading.Thread(target=_serve, args=(actor, id), daemon=True).start()
    over.wait()


def _serve(actor: Actor, id: str) -> None:
    origin_us = now_us() - 3600 * 10**6

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            depth = DEEP if actor.cluster.order_file(id, "deep").exists() else 1
            work = (now_us() - origin_us) / 1000
            body = f"weight {2 ** IDS.index(id)}\ndepth {depth}\nwork_total {work}\n".encode()
            actor.journal.note("served", id=id, depth=depth)
            with suppress(OSError):
                self.send_response_only(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

    HTTPServer(("127.0.0.1", _EXPORTER_PORT + IDS.index(id)), Handler).serve_forever()


EXPORTERS = [(export, f"exporters-{zone}", "read") for zone in workload.ZONES]


class LivingCluster(GuestCluster):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.disk("admin.token").touch(0o600)
        self.disk("admin.token").write_text(self.tokens["admin"])
        for zone in workload.ZONES:
            ids = [id for id in IDS if id.startswith(zone)]
            self.run_keys("source", zone, *ids)
            self.note_inputs(ids, self._labels_in(zone))
        for id in IDS:
            config = self.disk(f"{id}.toml")
            self._agents[id] = ["io.leeway.cli.Leeway", "agent", "--config", config]

    def configure(self, id: str, team: str) -> None:
        settings = {
            "id": id,
            "relays": [self._at([relay], RELAY_PORT) for relay in RELAYS[id[:2]]],
            "key_file": str(self.keys / "sources" / id[:2] / f"{id}.key"),
            "state_dir": str(self.disk(id)),
            "retire_on_stop": id in AUTOSCALED,
            "metrics_listen": self._readiness_address(id),
        }
        labels = self._labels_in(id[:2]) | {"team": team}
        settings |= {f"labels.{name}": value for name, value in labels.items()}
        lines = [f"{name} = {json.dumps(value)}" for name, value in settings.items()]
        lines += ["[[prometheus]]", f'url = "http://127.0.0.1:{_EXPORTER_PORT + IDS.index(id)}/"']
        lines += ['job = "app"', 'gauges.mass = "weight"']
        self.disk(id).mkdir(exist_ok=True)
        self.disk(f"{id}.new").write_text("\n".join(lines))
        self.disk(f"{id}.new").replace(self.disk(f"{id}.toml"))

    def readiness(self, id: str) -> int:
        """Returns the status of a daemon's `/ready`, or 0 if no reply comes."""
        connection = HTTPConnection(self._readiness_address(id), timeout=1)
        with closing(connection), suppress(*FAILURES):
            connection.request("GET", "/ready")
            return connection.getresponse().status
        return 0

    def count_reloads(self, id: str) -> int:
        return self._said(id).count("ConfigReloader: Reloaded")

    def terminate(self, host: str) -> None:
        process = self._running(host)
        process.send_signal(signal.SIGTERM)
        process.wait(60)

    def operate(self, *words: object) -> str:
        """Runs the command line with an admin's token, and returns what it prints."""
        urls = ",".join(f"https://{self._at([c], HTTP_PORT)}" for c in self.coordinators)
        access = "--ca", self.keys / "ca.pem", "--token-file", self.disk("admin.token")
        return self._leeway(*words, "--server", urls, "--timeout", "1m", *access)

    def _labels_in(self, zone: str) -> dict[str, str]:
        return {"site": zone, "rack": "living", "pool": "living"}

    def _readiness_address(self, id: str) -> str:
        return self._at([id[:2]], _READINESS_PORT + IDS.index(id))


class Lives(GuestDrill):
    """A run is noted before it can have begun, and its readiness and its end once they are sure."""

    def begin(self, id: str, team: str) -> None:
        self.cluster.configure(id, team)
        self._note_run(id, team)
        self.cluster.start(id)
        self._await_readiness(id)

    def relabel(self, id: str, team: str) -> None:
        before = self.cluster.count_reloads(id)
        self._note_run(id, team)
        self.cluster.configure(id, team)
        wait_until(lambda: self.cluster.count_reloads(id) > before, f"{id} to reload")
        self.journal.note("life", event="reloaded", id=id)
        self._await_readiness(id)

    def crash(self, id: str) -> None:
        self.cluster.kill(id)
        self.journal.note("life", event="ended", id=id)

    def stop(self, id: str) -> None:
        if id in AUTOSCALED:
            self.journal.note("life", event="leaving", id=id)
        self.cluster.terminate(id)
        self.journal.note("life", event="ended", id=id)

    def retire(self, id: str) -> None:
        self.journal.note("life", event="leaving", id=id)
        self.api.decide(self.dice, "DELETE", f"/v1/sources/{id}")

    @contextmanager
    def deep(self, id: str) -> Iterator[None]:
        self.cluster.order_file(id, "deep").touch()
        yield
        self.cluster.order_file(id, "deep").unlink()

    def spike(self, id: str) -> None:
        with self.deep(id):
            time.sleep(BEAT_S)

    def expect_bounded(self, ids: list[str], after: str) -> None:
        from_us = now_us()
        self.await_bounded(ids)
        self.journal.note("bounded again", ids=ids, after=after, from_us=from_us)

    def _note_run(self, id: str, team: str) -> None:
        self.journal.note("life", event="began", id=id, team=team, weight=2 ** IDS.index(id))

    def _await_readiness(self, id: str) -> None:
        wait_until(lambda: self.cluster.readiness(id) == 200, f"{id} to be ready", 120)
        self.journal.note("life", event="ready", id=id)
