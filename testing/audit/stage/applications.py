"""Honest exporters, senders and programs that once had wrong answers or stopped others' pages.
journal/ has each bug under its number."""

import os
import time
from contextlib import contextmanager, suppress
from datetime import datetime
from pathlib import Path

from . import guests, oddities
from .cluster import HTTP_PORT, RELAYS
from .daemons import await_pages
from .drills import BEAT_S
from .faults import each
from .guests import GuestDrill
from .journal import now_us
from .oddities import PAGED, UPLINKED

_THROWING, _HANGING = "z3-throwing", "z4-hanging"


def _about(value, share=0):
    return value * (1 - share), value * (1 + share)


def _doubling(share):
    """A rate of 100 to which a second series comes."""
    return _about(100, share), (100 * (1 - share), 200 * (1 + share)), _about(200, share)


# The median of 1,121 observations: first among 1,000 negative ones, and then among 1,001 positive.
_LOW = _about(-(2 ** ((1121 / 2 - 121) / 1000 / 8)))
_HIGH = _about(2 ** ((1121 / 2 - 120) / 1001 / 8))
_PUSHED = '{rack="pushed"}'
# Each query, and its value before the trouble, during it and after it. An id begins with its topic.
# The shares allow for the unknown instants of samples, as verdict/inputs.py does.
_QUESTIONS = {
    # Bug 202.
    "labels-replies": ('sum(replies{rack="paged", pool!="a"})', *[_about(7)] * 3),
    # Bug 208.
    "zeros-median": ('histogram_quantile(0.5, sum(skew{rack=~"paged|level"}))', _LOW, _HIGH, _LOW),
    # Bug 301.
    "totals-otlp": (f"sum(rate(reads_total{_PUSHED}[10s]))", *_doubling(0)),
    "totals-statsd": (f"sum(rate(received{_PUSHED}[10s]))", *_doubling(0.25)),
    "totals-meters": ('sum(rate(gets_total{rack="throwing"}[10s]))', *_doubling(0.11)),
    # Bug 302.
    "meters-throwing": ('max(jobs{rack="throwing"})', *[_about(5000)] * 3),
    "meters-hanging": ('sum(waiting{rack=~"throwing|hanging"})', _about(2), *[_about(902)] * 2),
    # Bug 303.
    "dialects-packed": (f"sum(rate(hits{_PUSHED}[10s]))", *[_about(50, 0.25)] * 3),
    "dialects-colon": (f"sum(rate(calls{_PUSHED}[10s]))", *[_about(10, 0.25)] * 3),
    # Bug 305.
    "workers-nameless": (f"sum(nameless{_PUSHED})", _about(500), _about(510), _about(500)),
    "workers-forked": (f"sum(forked{_PUSHED})", _about(500), _about(510), _about(500)),
}
_EGRESS, _RELOADED = "uplinks-egress", "reloads-rate"
_OTHERS = {
    _EGRESS: 'sum(egress_mbps{rack="uplinked"}) within 5%',
    _RELOADED: 'sum(rate(failures_total{rack="paged"}[30s])) within 5%',
    "PageOdd": 'heat{rack="level"} > 90',
}
_BEFORE, _DURING, _AFTER = range(3)


def _values(*phases):
    return {id: [spans[phase] for phase in phases] for id, (_, *spans) in _QUESTIONS.items()}


def prepare(cluster):
    oddities.give_two_uplinks(cluster)


def cast_for(coordinators):
    cast = guests.cast_for(coordinators, [*_QUESTIONS, _EGRESS, _RELOADED])
    return cast + [(oddities.send, "inputs", "read")]


def run(cluster, seed):
    Inputs(cluster, seed).run()
    JavaWatches(cluster, seed).run()


class ApplicationDrill(GuestDrill):
    def told(self, order):
        return each([self.cluster.order_file("inputs", order)], Path.touch, Path.unlink)


class Inputs(ApplicationDrill):
    # A page's or a sender's sample may be so old.
    _ONSET_S = 7
    # Twice max_silence and a window, and then that age.
    _CLEARS_S = 27

    def run(self):
        self._start()
        egress = {_EGRESS: [_about(oddities.EGRESS_MBPS, 0.11)]}
        with self.truly(egress):
            with self.truly(_values(_BEFORE), is_due=True):
                self.await_bounded(_QUESTIONS)
            self._make_trouble()
            with self.truly(_values(_DURING, _AFTER)):
                self._name_the_uplinks()
                self._reload()
        with self.truly(_values(_AFTER) | egress, is_due=True):
            time.sleep(4 * BEAT_S)
        self._note_when_the_uplinks_counted()
        self._jump_over_zero()

    def _start(self):
        egress = {"unit": "Mbit/s", "min": 0, "max": 100_000, "resolution": 0.01}
        self.api.insist(self.dice, "PUT", "/v1/metrics/egress_mbps", egress)
        for id, inputs in oddities.INPUTS.items():
            self.cluster.start_guest_daemon(id, inputs)
        for id in (_THROWING, _HANGING):
            self.cluster.note_inputs([id], {"site": id[:2], "rack": id[3:]})
            self.cluster.start_guest(id, "Meters")
        self.cluster.say(_THROWING, "pool")
        self.await_sources(len(oddities.INPUTS) + 2)
        texts = {id: f"{text} within 5%" for id, (text, *_) in _QUESTIONS.items()}
        for id, text in (texts | _OTHERS).items():
            self.put(id, text)
        time.sleep(10)  # A window.

    def _make_trouble(self):
        """Meanwhile relays and coordinators fail, so that new ones meet it too."""
        with self.told("trouble"):
            with self.truly(_values(_BEFORE, _DURING)):
                self.cluster.order_file("inputs", "found").touch()
                for id, order in ((_THROWING, "throw"), (_THROWING, "bind"), (_HANGING, "hang")):
                    self.cluster.say(id, order)
                time.sleep(self._ONSET_S)
            with self.truly(_values(_DURING)):
                time.sleep(4 * BEAT_S)
                self.kill([self.dice.choice(pair) for pair in RELAYS.values()])
                self.pause([self.owner_of("z1")])
                self.kill(self.dice.sample(self.coordinators, 2))
                self.settle()
                time.sleep(3 * BEAT_S)
        for id in (_THROWING, _HANGING):
            self.cluster.say(id, "mend")

    def _name_the_uplinks(self):
        """Bug 304. Until now their traffic may have been unknown, but not that of one alone."""
        self._add_to_config(UPLINKED, 'interfaces = ["up0", "up1"]')

    def _note_when_the_uplinks_counted(self):
        """Their rate's window began to fill when the daemon took up the changed config."""
        lines = (self.cluster.folder / "logs" / f"{UPLINKED}.log").read_text().splitlines()
        for stamp in (line.split()[0] for line in lines if "ConfigReloader: Reloaded" in line):
            from_us = int(datetime.fromisoformat(stamp.replace("Z", "+00:00")).timestamp() * 1e6)
            traffic = {"rate": oddities.EGRESS_MBPS, "burst_s": oddities.BURST_S}
            self.journal.note("filling", id=_EGRESS, from_us=from_us, **traffic)

    def _reload(self):
        """Bug 312. One change is a comment, and one is another input."""
        changes = ["# A comment.", "[host]"]
        with self.truly({_RELOADED: [_about(100, 0.11)]}, is_due=True):
            for change in changes:
                from_us = now_us()
                self._add_to_config(PAGED, change)
                time.sleep(self._CLEARS_S / len(changes))
                self.journal.note("reload", id=_RELOADED, from_us=from_us)

    def _jump_over_zero(self):
        """Bug 208 again, once a long calm has narrowed the buckets that the zones report."""
        with self.told("jump"):
            with self.truly({"zeros-median": [_LOW, _HIGH]}):
                time.sleep(2 * BEAT_S)
            with self.truly({"zeros-median": [_HIGH]}, is_due=True):
                time.sleep(4 * BEAT_S)

    def _add_to_config(self, id, line):
        with open(self.cluster.disk(f"{id}.toml"), "a") as config:
            config.write(f"\n{line}\n")


class JavaWatches(ApplicationDrill):
    """One's listener throws. The other knows one coordinator, and a name that nobody has."""

    _WATCHED = [*guests.STEADY_IDS[-4:], "PageOdd"]

    def run(self):
        self._names = self.cluster.disk("hosts")
        self._names.touch()
        urls = [f"https://{self.network.address[c]}:{HTTP_PORT}" for c in self.coordinators]
        watchers = {"thrower": urls, "resolver": [urls[0], f"https://nameless:{HTTP_PORT}"]}
        for name, known in watchers.items():
            self._start(name, known)
        time.sleep(5 * BEAT_S)
        with self._silent_name_server():  # Bug 209.
            self.kill(self.coordinators, seconds=7)
        self.settle()
        self.await_bounded(["roomy-sum"])
        self._collide()
        for name in watchers:
            self.journal.note("java end", watcher=name)
            self.cluster.kill(f"z1-{name}")

    def _start(self, name, urls):
        options = [f"-Djdk.net.hosts.file={self._names}", "-Dsun.net.inetaddr.negative.ttl=0"]
        files = self.cluster.folder / "record" / f"{name}.jsonl", self.cluster.keys / "ca.pem"
        words = name, *files, self.cluster.tokens["read"], ",".join(urls), ",".join(self._WATCHED)
        self.cluster.start_program(f"z1-{name}", *options, "Watcher", *words)

    @contextmanager
    def _silent_name_server(self):
        """The JVM looks names up in a file, and a pipe that nobody writes to makes it wait."""
        pipe = self._names.with_suffix(".pipe")
        self._names.unlink()
        os.mkfifo(pipe)
        self._names.symlink_to(pipe)
        yield
        self._names.unlink()
        self._names.touch()
        with suppress(OSError):  # Nobody waits.
            os.close(os.open(pipe, os.O_WRONLY | os.O_NONBLOCK))

    def _collide(self):
        """Bug 401. Series whose labels' names collide fire an alert. Another must still page."""
        with self.told("names"):
            await_pages(self, "PageOdd", 1, oddities.ODD_SERIES)
            from_us = now_us()
            time.sleep(2 * BEAT_S)
            self.page_the_canary()
            self.journal.note("odd names", id="roomy-sum", watcher="thrower", from_us=from_us)
        await_pages(self, "PageOdd", 0, 0)
