"""A small cluster of real processes on loopback, each of which may be of any checkout."""

import json
import os
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

FIRST_PORT = 17600


def address(offset: int) -> str:
    return f"127.0.0.1:{FIRST_PORT + offset}"


MEMBER, ALERTMANAGER = address(30), address(40)
EXPORTER_PORT = FIRST_PORT + 50
HTTP = {"c1": address(0), "c2": address(1)}
LINKS = {"c1": address(10), "c2": address(11)}
RELAYS = {"ams": address(20), "fra": address(21)}
PATIENCE_S = 90


def wait_until(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {PATIENCE_S} s until {what}")
        time.sleep(0.2)


def request(method: str, url: str, body: object = None, after: str = "") -> tuple[int, Any]:
    """Returns the status, which is 0 if nobody listens, and the JSON of the reply."""
    headers = {"Content-Type": "application/json"}
    if after:
        headers["Leeway-After-Sequence"] = after
    data = None if body is None else json.dumps(body).encode()
    try:
        reply = urllib.request.urlopen(
            urllib.request.Request(url, data, headers, method=method), timeout=30)
    except urllib.error.HTTPError as refusal:
        reply = refusal
    except OSError:
        return 0, {}
    with reply:
        if reply.status == 428:
            return request(method, url, body, reply.headers["Leeway-Sequence"])
        is_json = "json" in reply.headers.get("Content-Type", "")
        return reply.status, json.load(reply) if is_json else {}


class Cluster:
    """Starts and stops the processes, and serves each agent's exporter page."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.pages: dict[str, str] = {}
        pages = self.pages

        class Exporter(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                page = pages[self.path[1:]].encode()
                self.send_response(200)
                self.send_header("Content-Type", "text/plain")
                self.send_header("Content-Length", str(len(page)))
                self.end_headers()
                self.wfile.write(page)

            def log_message(self, format: str, *args: object) -> None:
                pass

        self.exporter = ThreadingHTTPServer(("127.0.0.1", EXPORTER_PORT), Exporter)
        threading.Thread(target=self.exporter.serve_forever, daemon=True).start()

    def close(self) -> None:
        self.kill(*self.running)
        self.exporter.shutdown()
        self.exporter.server_close()

    def start(self, name: str, *command: object) -> None:
        # Coordinators keep their state there by default, and an old one has no option for it.
        environment = os.environ | {"XDG_STATE_HOME": str(self.folder / "state")}
        with open(self.folder / f"{name}.log", "ab") as log:
            self.running[name] = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, env=environment)

    def stop(self, *names: str) -> None:
        for name in names:
            self.running[name].terminate()
        for name in names:
            self.running.pop(name).wait()

    def kill(self, *names: str) -> None:
        for name in names:
            self.running[name].kill()
            self.running.pop(name).wait()

    def start_member(self, checkout: Path) -> None:
        self.start("member", checkout / "leeway", "catalog", "--id", 1, "--members", MEMBER,
                   "--data", self.folder / "catalog", "--bootstrap")

    def start_coordinator(self, checkout: Path, name: str, *options: str) -> None:
        self.start(name, checkout / "leeway", "coordinator", "--id", name, "--catalog", MEMBER,
                   "--listen", LINKS[name], "--http", HTTP[name], *options)

    def start_coordinators_and_relays(self, checkout: Path, *options: str) -> None:
        for name in HTTP:
            self.start_coordinator(checkout, name, *options)
        for zone, listen in RELAYS.items():
            self.start(zone, checkout / "leeway", "relay", "--zone", zone, "--listen", listen,
                       "--coordinators", ",".join(LINKS.values()))
        wait_until("the coordinators are ready", lambda: all(
            request("GET", f"http://{http}/readyz")[0] == 200 for http in HTTP.values()))

    def start_agent(self, checkout: Path, name: str, zone: str, load: int) -> None:
        self.pages[name] = (f"node_load1 {load}\n"
                            f'queue{{pool="a",rack="x"}} {load}\nqueue{{pool="b",rack="y"}} 1\n')
        rack = 'rack = "r1"' if zone == "ams" else ""
        config = self.folder / f"{name}.toml"
        config.write_text(f"""
            id = "{name.removesuffix("-twin")}"
            relays = ["{RELAYS[zone]}"]
            [labels]
            site = "{zone}"
            {rack}
            [[prometheus]]
            url = "http://127.0.0.1:{EXPORTER_PORT}/{name}"
            gauges.load = "node_load1"
            """)
        self.start(name, checkout / "leeway", "agent", "--config", config)

    def send(self, method: str, path: str, body: object = None, after: str = "") -> int:
        return request(method, f"http://{HTTP['c1']}/v1/{path}", body, after)[0]

    def get(self, path: str) -> Any:
        return request("GET", f"http://{HTTP['c1']}/v1/{path}")[1]

    def answer(self, query: str) -> Any:
        return self.get(f"queries/{query}/answer")
