"""What the guests of the applications' cluster read. Each input is honest, and some are odd.

While the file of an order exists, the inputs obey it. applications.py says what is then true.
"""

import http.client
import itertools
import json
import socket
import string
import subprocess
import threading
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from http.server import BaseHTTPRequestHandler, HTTPServer

from .api import FAILURES

PUSHED, PAGED, LEVEL, UPLINKED = "z1-pushed", "z2-paged", "z3-level", "z4-uplinked"
_PAGE_PORT, _STATSD_PORT, _OTLP_PORT = 9200, 9201, 9202
_PUSH_SETTINGS = 'max_silence = "5s"\nforget_after = "15s"'
PAGE_INPUT = f'[[prometheus]]\nurl = "http://127.0.0.1:{_PAGE_PORT}/"\njob = "page"\n'
INPUTS = {
    PUSHED: f'[statsd]\nlisten = "127.0.0.1:{_STATSD_PORT}"\n{_PUSH_SETTINGS}\n'
    f'[otlp]\nlisten = "127.0.0.1:{_OTLP_PORT}"\n{_PUSH_SETTINGS}\n',
    PAGED: PAGE_INPUT,
    LEVEL: PAGE_INPUT,
    UPLINKED: "[host]\n",
}
# The edges of three buckets at scale 3.
_NEGATIVE, _ZERO, _POSITIVE = f"{-(2**0.125)},-1.0", "0.0,0.0", f"1.0,{2**0.125}"
_OLD_TOTAL = 1e9
_DATAGRAM, _HEADERS, _DATAGRAMS_A_SECOND = 1000, 42, 500
EGRESS_MBPS = (_DATAGRAM + _HEADERS) * _DATAGRAMS_A_SECOND * 8 / 1e6
_CLIENTS = 100
BURST_S = _CLIENTS / _DATAGRAMS_A_SECOND
ODD_SERIES = 20
_NAMES_IN_SERIES = 36


def colliding_names():
    """They have one hash in the table of names of Jackson's parser, whatever its seed. That adds up
    the mixed groups of four bytes that follow the first twelve."""

    def mixed(group):
        number = int.from_bytes(group.encode(), "big")
        return number ^ (number >> 21)

    groups = {mixed(g): g for g in map("xx{}{}".format, *_all_pairs(string.ascii_letters))}
    ((total, _),) = Counter(a + b for a in list(groups)[::7] for b in groups).most_common(1)
    return [f"label_prefix{groups[a]}{groups[total - a]}" for a in groups if total - a in groups]


def _all_pairs(letters):
    return zip(*itertools.product(letters, repeat=2))


def give_two_uplinks(cluster):
    """A host whose default route has two next hops."""
    cluster.give_host(UPLINKED)
    steps = []
    for n in range(2):
        steps += [f"link add name up{n} type veth peer name far{n}", f"link set far{n} up"]
        steps += [f"addr add 10.0.{n}.2/24 dev up{n}", f"link set up{n} up"]
        steps += [f"neigh add 10.0.{n}.1 lladdr 02:00:00:00:00:0{n} dev up{n}"]
    steps += ["route add default nexthop via 10.0.0.1 dev up0 nexthop via 10.0.1.1 dev up1"]
    command = [*cluster.network.on(UPLINKED), "ip", "-batch", "-"]
    subprocess.run(command, check=True, input="\n".join(steps), text=True)


def send(actor, over):
    inputs = _Inputs(actor.cluster)
    tasks = [
        ("z1", inputs.send_statsd),
        ("z1", partial(inputs.send_otlp, inputs.disks, {"service.name": "disks"})),
        ("z2", partial(inputs.serve, inputs.paged_page)),
        ("z3", partial(inputs.serve, inputs.level_page)),
        (UPLINKED, inputs.send_traffic),
    ]
    for service, more in (("nameless", {}), ("forked", {"process.pid": "7"})):
        for worker in (inputs.first_worker, inputs.second_worker):
            resource = {"service.name": service, **more}
            tasks += [("z1", partial(inputs.send_otlp, partial(worker, service), resource))]

    def run_on(host, task):
        actor.cluster.network.move_to(host)
        task()

    threads = [threading.Thread(target=run_on, args=task, daemon=True) for task in tasks]
    for thread in threads:
        thread.start()
    while not over.wait(1):
        if not all(thread.is_alive() for thread in threads):
            raise RuntimeError("an input failed")


def _ticks(period_s):
    """One that is late is made up for."""
    began_s = time.monotonic()
    for tick in itertools.count():
        time.sleep(max(0, began_s + tick * period_s - time.monotonic()))
        yield tick


def _attributes(pairs):
    return [{"key": key, "value": {"stringValue": text}} for key, text in pairs.items()]


class _Inputs:
    def __init__(self, cluster):
        self._cluster = cluster
        self._began_ns = time.time_ns()
        names = [f'{name}="v"' for name in colliding_names()]
        starts = range(0, ODD_SERIES * _NAMES_IN_SERIES, _NAMES_IN_SERIES)
        self._odd_labels = [",".join(names[n : n + _NAMES_IN_SERIES]) for n in starts]

    def _is_told(self, order):
        return self._cluster.order_file("inputs", order).exists()

    def _count(self, at_ns):
        """A hundred a second."""
        return (at_ns - self._began_ns) / 1e7

    def _totals(self, at_ns):
        count = self._count(at_ns)
        return {"a": count, "b": _OLD_TOTAL + count} if self._is_told("found") else {"a": count}

    def serve(self, make_page):
        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                body = "".join(f"{line}\n" for line in make_page()).encode()
                with suppress(OSError):
                    self.send_response_only(200)
                    self.send_header("Content-Length", len(body))
                    self.end_headers()
                    self.wfile.write(body)

        HTTPServer(("127.0.0.1", _PAGE_PORT), Handler).serve_forever()

    def paged_page(self):
        """Nearly every server has a label "pool". This one has not, and its series have."""
        lines = ['replies{pool="a"} 1000', 'replies{pool="b"} 7']
        lines += [f"failures_total {self._count(time.time_ns())}"]
        low, high = (10, 1000) if self._is_told("trouble") or self._is_told("jump") else (1000, 10)
        return lines + self._histogram({_NEGATIVE: low, _ZERO: 10, _POSITIVE: high})

    def level_page(self):
        heats = [f"heat{{{labels}}} 99" for labels in self._odd_labels if self._is_told("names")]
        return ["heat 20", *heats, *self._histogram({_ZERO: 100, _POSITIVE: 1})]

    def _histogram(self, counts):
        return [f'skew{{bucket="{edges}"}} {count}' for edges, count in counts.items()]

    def send_statsd(self):
        """In trouble, the same counts are sent in dialects that are easily misread."""
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for _ in _ticks(0.1):
                lines = ["hits:5|c", "calls:1|c|#peer:10.0.0.1:8080"]
                if self._is_told("trouble"):
                    lines = ["hits:1|c", "hits:1|c:1|c:1|c:1|c", "calls,peer=10.0.0.1:8080:1|c"]
                totals = self._totals(time.time_ns())
                lines += [f"received:{total:.1f}|g|#card:{card}" for card, total in totals.items()]
                sender.sendto("\n".join(lines).encode(), ("127.0.0.1", _STATSD_PORT))

    def send_otlp(self, collect, resource):
        """As an SDK does, it keeps its connection."""
        connection = http.client.HTTPConnection("127.0.0.1", _OTLP_PORT, timeout=30)
        for _ in _ticks(1):
            if metrics := collect(time.time_ns()):
                sender = {"resource": {"attributes": _attributes(resource)}}
                body = {"resourceMetrics": [sender | {"scopeMetrics": [{"metrics": metrics}]}]}
                try:
                    headers = {"Content-Type": "application/json"}
                    connection.request("POST", "/v1/metrics", json.dumps(body), headers)
                    connection.getresponse().read()
                except FAILURES:
                    connection.close()

    def disks(self, at_ns):
        times = {"startTimeUnixNano": str(self._began_ns), "timeUnixNano": str(at_ns)}
        points = [
            {"attributes": _attributes({"disk": disk}), "asDouble": total, **times}
            for disk, total in self._totals(at_ns).items()
        ]
        kind = {"isMonotonic": True, "aggregationTemporality": 2}
        return [{"name": "reads", "sum": {"dataPoints": points, **kind}}]

    def first_worker(self, service, at_ns):
        return self._gauge(service, at_ns, 500)

    def second_worker(self, service, at_ns):
        return self._is_told("trouble") and self._gauge(service, at_ns, 10)

    def _gauge(self, name, at_ns, value):
        point = {"timeUnixNano": str(at_ns), "asDouble": value}
        return [{"name": name, "gauge": {"dataPoints": [point]}}]

    def send_traffic(self):
        """To a hundred clients, whom the kernel shares between the uplinks. None of it leaves."""
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for _ in _ticks(BURST_S):
                for client in range(1, _CLIENTS + 1):
                    sender.sendto(bytes(_DATAGRAM), (f"198.51.100.{client}", 9))
