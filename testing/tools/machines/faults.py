"""Helps a machine to carry out its share of the plan's faults."""

import json
import ssl
import subprocess
import sys
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager

from commands import Machine
from plan import Seat

STATUS_PATIENCE_S = 2
TABLE = "table ip leeway_bench"


def sources_held_by(seat: Seat, machine: Machine) -> list[int]:
    """Returns the indexes of the sources that now depend on a process."""
    with (machine.work / "zones.jsonl").open(encoding="utf-8") as lines:
        zones = [json.loads(line) for line in lines]
    if seat.role == "relays":
        zones = [zone for zone in zones if seat.index in zone["relays"]]
    elif seat.role == "coordinator":
        try:
            owned = _zones_owned_by(seat, machine)
            zones = [zone for zone in zones if zone["name"] in owned]
        except OSError as error:
            print(f"{seat.name} gave no status, so every zone counts: {error}", file=sys.stderr)
    return [source for zone in zones for source in zone["sources"]]


@contextmanager
def deaf_to(hosts: set[str]) -> Iterator[None]:
    """Drops every packet that arrives from these hosts, whose senders notice nothing."""
    rule = f"ip saddr {{ {', '.join(hosts)} }} drop"
    _nft(f"{TABLE} {{ chain cut {{ type filter hook input priority 0; {rule}; }}; }}")
    try:
        yield
    finally:
        _nft(f"delete {TABLE}")


def _nft(script: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=script + "\n", text=True, check=True)


def _zones_owned_by(seat: Seat, machine: Machine) -> set[str]:
    token = (machine.keys / "admin.token").read_text(encoding="utf-8").strip()
    request = urllib.request.Request(
        f"https://{seat.address}/v1/status", headers={"Authorization": f"Bearer {token}"}
    )
    trust = ssl.create_default_context(cafile=machine.keys / "ca.pem")
    with urllib.request.urlopen(request, timeout=STATUS_PATIENCE_S, context=trust) as reply:
        zones = json.load(reply)["zones"]
    return {zone["name"] for zone in zones if zone.get("owner") == seat.name}
