"""Spells out the commands of the agents that read the machines' own /proc, and of their cluster.

They have a cluster of their own, since in the workload's they would be members of its fleet-wide
queries, and the judge knows only the workload's servers.
"""

import json

import own_answers
from commands import Machine
from plan import Seat

CPU_GAUGE = "cpu_pct --unit % --min 0 --max 100 --resolution 0.01".split()


def make_keys(machine: Machine) -> None:
    for zone in sorted({_zone_of(seat) for seat in machine.plan.seats("own-relay")}):
        ids = [seat.host for seat in machine.plan.seats("own-agent") if _zone_of(seat) == zone]
        machine.call("keys", ["keys", "zone", zone, "--dir", machine.keys])
        machine.call("keys", ["keys", "source", zone, *ids, "--dir", machine.keys])


def arguments(seat: Seat, machine: Machine) -> list[object]:
    """Returns a role's command, having written an agent's config."""
    if seat.role == "own-relay":
        peers = ",".join(other.peer_address for other in machine.plan.seats("own-coordinator"))
        return [
            *("relay", "--zone", _zone_of(seat), "--id", seat.name, "--listen", seat.address),
            *("--coordinators", peers, "--credentials", machine.keys / "relays" / _zone_of(seat)),
        ]
    if seat.role != "own-agent":
        return machine.server_arguments(seat, machine.plan.seats("own-catalog"))
    relays = [it.address for it in machine.plan.seats("own-relay") if it.region == seat.region]
    key_file = machine.keys / "sources" / _zone_of(seat) / f"{seat.host}.key"
    settings = {"id": seat.host, "relays": relays, "key_file": str(key_file)}
    lines = [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
    config = machine.work / "agent.toml"
    config.write_text("\n".join([*lines, "[host]"]), encoding="utf-8")
    return ["agent", "--config", config]


def put_queries(machine: Machine) -> list[object]:
    """Puts the plan's queries about the machines, and returns the command that watches them."""
    servers = ",".join(f"https://{it.address}" for it in machine.plan.seats("own-coordinator"))
    access = ["--server", servers, "--ca", machine.keys / "ca.pem"]
    access += ["--token-file", machine.keys / "admin.token"]
    machine.call("query", ["metric", "add", *CPU_GAUGE, "--timeout", "30s", *access])
    queries = {**machine.plan.own_queries, own_answers.COUNT_ID: own_answers.COUNT_QUERY}
    for name, text in queries.items():
        machine.call("query", ["query", "add", name, text, "--timeout", "30s", *access])
    return ["watch", "--json", *queries, *access]


def _zone_of(seat: Seat) -> str:
    return f"machines-{seat.region or 'all'}"
