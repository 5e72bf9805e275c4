"""A network namespace for each host, a bridge for each region, and partitions between them."""

import itertools
import subprocess
from contextlib import contextmanager

from .delay import lay_cable

CLIENTS = "clients"  # The namespace of the audit itself, which holds the bridges.
ONE_WAY_S = 0.040


def _run(*command, text=None):
    subprocess.run(command, check=True, input=text, text=True)


class Network:
    def __init__(self, hosts, far_hosts):
        self.address = {host: f"10.91.0.{n}" for n, host in enumerate([CLIENTS, *hosts], 1)}
        self._cuts = itertools.count()
        _run("mount", "-t", "tmpfs", "none", "/run")
        _run("ip", "link", "add", "lan", "type", "bridge")
        self._bring_up(CLIENTS, "lan")
        if far_hosts:
            self._add_far_region()
        for host in hosts:
            bridge = "far" if host in far_hosts else "lan"
            _run("ip", "netns", "add", host)
            _run(*f"ip link add v{host} type veth peer name eth0 netns {host}".split())
            _run("ip", "link", "set", f"v{host}", "master", bridge, "up")
            self._bring_up(host, "eth0")

    def on(self, host):
        """The words that make a command run on a host."""
        return [] if host == CLIENTS else ["nsenter", f"--net=/run/netns/{host}"]

    @contextmanager
    def dropping(self, senders, receivers, percent=100):
        """Loses packets in one direction. They go at the receiver, so the sender sees no error."""
        table = f"cut{next(self._cuts)}"
        sources = ", ".join(self.address[host] for host in senders)
        chance = "" if percent == 100 else f"numgen random mod 100 < {percent}"
        rules = f"""table ip {table} {{
            chain input {{
                type filter hook input priority 0
                ip saddr {{ {sources} }} {chance} drop
            }}
        }}"""
        for host in receivers:
            _run(*self.on(host), "nft", "-f", "-", text=rules)
        yield
        for host in receivers:
            _run(*self.on(host), "nft", "delete", "table", "ip", table)

    @contextmanager
    def partition(self, side, other_side):
        with self.dropping(side, other_side), self.dropping(other_side, side):
            yield

    def _add_far_region(self):
        _run("ip", "link", "add", "far", "up", "type", "bridge")
        lay_cable("lan-end", "far-end", ONE_WAY_S)
        for bridge in ("lan", "far"):
            _run("ip", "link", "set", f"{bridge}-end", "master", bridge, "up")

    def _bring_up(self, host, device):
        steps = f"addr add {self.address[host]}/24 dev {device}\nlink set {device} up\n"
        _run(*self.on(host), "ip", "-batch", "-", text=steps + "link set lo up\n")
