"""What a real daemon reads: four exporters, a StatsD sender and an OTLP sender.

A mess never changes what is true, and verdict/inputs.py says what that is. Every counter counts
milliseconds. Each mess that is served or sent is noted.
"""

import itertools
import json
import socket
import threading
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, HTTPServer

from .api import FAILURES

JOBS = {"first": "app", "second": "app", "flaky": "flaky", "disks": "disks"}
_INPUTS = [*JOBS, "statsd", "otlp"]
_PUSH_SETTINGS = 'max_silence = "5s"\nforget_after = "15s"'
# Each mess lasts for so many seconds out of so many.
_SPELLS_S = {
    "glitch": (1, 31),
    "left off": (13, 41),
    "left off briefly": (3, 23),
    "cancelling": (4, 9),
    "clashing": (4, 11),
    "not UTF-8": (4, 13),
    "doubled": (5, 8),
    "empty, then down": (8, 17),
    "cut short": (2, 7),
    "split": (10, 14),
    "repeated": (4, 7),
    "late": (1, 9),
}
_LATE_BY = 12  # Collections.
_DELTA, _CUMULATIVE = 1, 2


def port_of(daemon, input):
    """A zone's two daemons share a host."""
    return 9100 + 10 * int(daemon[-1]) + _INPUTS.index(input)


def inputs_of(daemon):
    """The part of its config that names them."""
    at = {input: f"127.0.0.1:{port_of(daemon, input)}" for input in _INPUTS}
    lines = [f'[[prometheus]]\nurl = "http://{at[e]}/"\njob = "{job}"' for e, job in JOBS.items()]
    lines += ["gauges.fullest = 'disk_pct{disk=\"d0\"}'"]
    lines += [f'[statsd]\nlisten = "{at["statsd"]}"\njob = "statsd"', _PUSH_SETTINGS]
    lines += [f'[otlp]\nlisten = "{at["otlp"]}"\nunique_resources = true', _PUSH_SETTINGS]
    return "\n".join(lines)


def send(actor, over):
    daemon = actor.name.removeprefix("senders-")
    actor.cluster.network.move_to(daemon[:2])
    senders = _Senders(actor, daemon)
    tasks = [partial(senders.serve, exporter) for exporter in JOBS]
    tasks += [senders.send_statsd, senders.send_otlp]
    threads = [threading.Thread(target=task, daemon=True) for task in tasks]
    for thread in threads:
        thread.start()
    while not over.wait(1):
        if not all(thread.is_alive() for thread in threads):
            raise RuntimeError(f"a sender of {daemon} failed")


def _now_ms():
    return time.time_ns() // 10**6


class _Senders:
    def __init__(self, actor, daemon):
        self._actor, self._daemon = actor, daemon
        self._offsets_s = {mess: actor.dice.uniform(0, 100) for mess in _SPELLS_S}
        self._began_ms = _now_ms()
        self._resource = 0

    def _is_told(self, order):
        return self._actor.cluster.order_file(self._daemon, order).exists()

    def _phase_s(self, mess):
        return (time.time() + self._offsets_s[mess]) % _SPELLS_S[mess][1]

    def _makes(self, mess):
        is_due = self._is_told("mess") and self._phase_s(mess) < _SPELLS_S[mess][0]
        return is_due and self._note(mess)

    def _note(self, mess):
        self._actor.journal.note("mess", server=self._daemon, mess=mess)
        return True

    def serve(self, exporter):
        """A page is a list of lines, or None for an outage. A line of None cuts it short."""
        make_page = getattr(self, f"_{exporter}_page")

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                if (lines := make_page()) is not None:
                    sent = itertools.takewhile(bool, lines)
                    body = "".join(f"{line}\n" for line in sent).encode("latin-1")
                    with suppress(OSError):
                        self.send_response_only(200)
                        self.send_header("Content-Length", len(body) + 100 * (None in lines))
                        self.end_headers()
                        self.wfile.write(body)

        HTTPServer(("127.0.0.1", port_of(self._daemon, exporter)), Handler).serve_forever()

    def _first_page(self):
        count, is_glitch = _now_ms() - self._began_ms, self._makes("glitch")
        lines = ["one 1", "doubled 1", f"glitchy_total {2**64 - 1 if is_glitch else count}"]
        lines += [f"spiky {1e100 if is_glitch else 7}"]
        if not (self._makes("left off") or self._makes("left off briefly")):
            lines += [f'patchy_total{{part="a"}} {count}']
        lines += [f'patchy_total{{part="b"}} {count}']
        large = 1e100 if self._makes("cancelling") else 1
        lines += [f'cancelling{{n="{n}"}} {v}' for n, v in enumerate((2, 8, large, -large))]
        names = ("job", "instance", "site") if self._makes("clashing") else ("a", "b", "c")
        for name, value in itertools.product(names, (1, 20, 300)):
            lines += [f'clashing{{{name}="{value}",exported_{name}="x"}} {value}']
        one, other = "\xff\xfe" if self._makes("not UTF-8") else "ab"
        return lines + [f'mangled{{path="{one}"}} 1', f'mangled{{path="{other}"}} 20']

    def _second_page(self):
        return ["doubled 100" if self._makes("doubled") else 'doubled{by="second"} 100']

    def _flaky_page(self):
        if self._makes("empty, then down"):
            return [] if self._phase_s("empty, then down") < 1.2 and self._note("empty") else None
        cut = [None] if self._makes("cut short") else []
        return [f"page_clock {time.time()}", 'inflight{n="0"} 30', *cut, 'inflight{n="1"} 20']

    def _disks_page(self):
        if self._is_told("outage"):
            return None
        lines = [f'disk_pct{{disk="d{n}"}} {91 if self._is_told("full") else 10}' for n in range(5)]
        crowd = range(110 if self._is_told("crowd") else 0)
        return ["one 1", *lines, *(f'disk_pct{{disk="crowd{n}"}} 99' for n in crowd)]

    def send_statsd(self):
        """Each pair of gauges is two series, which a careless reader would take for one."""
        gauges = ["plain:1|g|#n:0", "plain:20|g|#n:1", "dotted.name:1|g", "dotted_name:20|g"]
        gauges += ["dotted_tag:1|g|#a.b:x", "dotted_tag:20|g|#a_b:x"]
        gauges += ["raw_tag:1|g|#path:\xff", "raw_tag:20|g|#path:\xfe"]
        gauges += ["job_tag:1|g|#job:a,exported_job:x", "job_tag:20|g|#job:b,exported_job:x"]
        address, last_ms = ("127.0.0.1", port_of(self._daemon, "statsd")), _now_ms()
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            while True:
                time.sleep(0.2)
                earlier_ms, last_ms = last_ms, _now_ms()
                lines = [*gauges, f"ticks:{(last_ms - earlier_ms) / 2}|c|@0.5"]
                sender.sendto("\n".join(lines).encode("latin-1"), address)

    def send_otlp(self):
        """A late collection's deltas are sent on time too, since a missing delta is zero."""
        late, last_ms, was_messy = defaultdict(list), _now_ms(), False
        for n in itertools.count():
            time.sleep(max(0, last_ms + 1000 - _now_ms()) / 1000)
            earlier_ms, last_ms = last_ms, _now_ms()
            is_messy = self._is_told("mess")
            if was_messy and not is_messy:
                # A sender that has split is refused until it has a new resource.
                self._resource += 1
                late.clear()
            was_messy = is_messy
            parts = self._actor.dice.sample("ab", 2)
            halves = [self._half(part, earlier_ms, last_ms) for part in parts]
            if self._makes("late"):
                late[n + _LATE_BY] = [self._actor.dice.choice([halves[0], sum(halves, [])])]
                halves = [[m for m in half if m["name"] == "deltas"] for half in halves]
            requests = halves if self._makes("split") else [sum(halves, [])]
            requests = requests + requests[:1] * self._makes("repeated") + late.pop(n, [])
            for metrics in requests:
                self._post(metrics)
                time.sleep(0.2)

    def _half(self, part, earlier_ms, at_ms):
        def points(value, since_ms=self._began_ms, key="part", text=part):
            times = {"startTimeUnixNano": f"{since_ms}000000", "timeUnixNano": f"{at_ms}000000"}
            return {"dataPoints": [{**times, "asDouble": value, **_attribute(key, text)}]}

        def counter(since_ms, temporality):
            kind = {"isMonotonic": True, "aggregationTemporality": temporality}
            return points(at_ms - since_ms, since_ms) | kind

        key, value = {"a": ("a.b", 1), "b": ("a_b", 20)}[part]
        return [
            {"name": "pushed", "gauge": points(100)},
            {"name": "push_clock", "gauge": points(at_ms / 1000)},
            {"name": "dotted_attribute", "gauge": points(value, key=key, text="x")},
            {"name": "cumulative", "sum": counter(self._began_ms, _CUMULATIVE)},
            {"name": "deltas", "sum": counter(earlier_ms, _DELTA)},
        ]

    def _post(self, metrics):
        resource = _attribute("service.name", "otlp")
        resource["attributes"] += _attribute("service.version", str(self._resource))["attributes"]
        sender = {"resource": resource}
        body = {"resourceMetrics": [sender | {"scopeMetrics": [{"metrics": metrics}]}]}
        url = f"http://127.0.0.1:{port_of(self._daemon, 'otlp')}/v1/metrics"
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(url, json.dumps(body).encode(), headers)
        with suppress(*FAILURES):
            urllib.request.urlopen(request, timeout=30).close()


def _attribute(key, text):
    return {"attributes": [{"key": key, "value": {"stringValue": text}}]}
