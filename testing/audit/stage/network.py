"""A network namespace for each host, a bridge for each region, and partitions between them."""

import ctypes
import itertools
import subprocess
from contextlib import contextmanager
from dataclasses import dataclass

from .delay import lay_cable

CLIENTS = "clients"  # The namespace of the audit itself, which holds the bridges.
WEST_CLIENTS = "west"


@dataclass(frozen=True)
class Links:
    """What lies between the two regions, and how the cluster is set up for it."""

    name: str
    one_way_s: float = 0
    loss: float = 0
    relays_declare_clocks: bool = False
    # If not, a client that stays with a western coordinator reaches it from the east.
    has_western_clients: bool = False


LINKS = {
    links.name: links
    for links in (
        Links("near"),
        Links("far", one_way_s=0.040, relays_declare_clocks=True),
        Links("lossy", one_way_s=0.150, loss=0.01, has_western_clients=True),
    )
}


def _run(*command, text=None):
    subprocess.run(command, check=True, input=text, text=True)


class Network:
    def __init__(self, hosts, far_hosts, links):
        self.address = {host: f"10.91.0.{n}" for n, host in enumerate([CLIENTS, *hosts], 1)}
        self._cuts = itertools.count()
        _run("mount", "-t", "tmpfs", "none", "/run")
        _run("ip", "link", "add", "lan", "type", "bridge")
        self._bring_up(CLIENTS, "lan")
        if far_hosts:
            self._add_far_region(links)
        self._bridges = {host: "far" if host in far_hosts else "lan" for host in hosts}
        for host, bridge in self._bridges.items():
            self._plug_in(host, bridge)

    def add(self, host, beside):
        """One more host, in the region of another."""
        self.address[host] = f"10.91.0.{len(self.address) + 1}"
        self._plug_in(host, self._bridges[beside])

    def on(self, host):
        """The words that make a command run on a host."""
        return [] if host == CLIENTS else ["nsenter", f"--net=/run/netns/{host}"]

    def move_to(self, host):
        """Moves the calling process to a host."""
        with open(f"/run/netns/{host}") as namespace:
            if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), 0) != 0:
                raise OSError(ctypes.get_errno(), f"cannot move to {host}")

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

    def _plug_in(self, host, bridge):
        _run("ip", "netns", "add", host)
        _run(*f"ip link add v{host} type veth peer name eth0 netns {host}".split())
        _run("ip", "link", "set", f"v{host}", "master", bridge, "up")
        self._bring_up(host, "eth0")

    def _add_far_region(self, links):
        _run("ip", "link", "add", "far", "up", "type", "bridge")
        lay_cable("lan-end", "far-end", links.one_way_s, links.loss)
        for bridge in ("lan", "far"):
            _run("ip", "link", "set", f"{bridge}-end", "master", bridge, "up")

    def _bring_up(self, host, device):
        steps = f"addr add {self.address[host]}/24 dev {device}\nlink set {device} up\n"
        _run(*self.on(host), "ip", "-batch", "-", text=steps + "link set lo up\n")
