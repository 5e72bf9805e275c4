"""Reads the plan of a run: its workload, its hosts and their roles, and its faults."""

import shlex
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

NEEDED_ROLES = ["catalog", "coordinator", "relays", "fleet", "clients", "judge"]
ROLES = [*NEEDED_ROLES, "own-catalog", "own-coordinator", "own-relay", "own-agent"]

# A role's first process on a host has the first port, and each process takes so many.
PORTS = {
    "catalog": (7420, 4),
    "coordinator": (7400, 2),
    "relays": (10_000, 1_000),
    "clients": (7499, 0),
    "own-catalog": (7520, 4),
    "own-coordinator": (7500, 2),
    "own-relay": (7540, 1),
}


@dataclass(frozen=True)
class Seat:
    """A seat is one process's place in a run. Its index counts those of its role, from 0."""

    role: str
    index: int
    host: str
    region: str
    port: int

    @property
    def name(self) -> str:
        return f"{self.role}-{self.index}"

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"

    @property
    def peer_address(self) -> str:
        """Returns where a coordinator listens for relays and for other coordinators."""
        return f"{self.host}:{self.port + 1}"


class Plan:
    """Every host reads the same plan, and so works out the same addresses and shards."""

    def __init__(self, file: Path) -> None:
        self._tables = tomllib.loads(file.read_text(encoding="utf-8"))
        self.recipe = shlex.split(self._tables["workload"])
        self.faults: list[dict[str, Any]] = self._tables.get("faults", [])
        self.own_queries: dict[str, str] = self._tables.get("own-queries", {})
        self._seats: dict[str, list[Seat]] = {role: [] for role in ROLES}
        for group in self._tables["hosts"]:
            for host in group["names"]:
                for role in group["roles"]:
                    self._add_seat(role, host, group.get("region", ""))
        if unplayed := [role for role in NEEDED_ROLES if not self._seats[role]]:
            raise ValueError(f"no host has the role {unplayed[0]}")

    @property
    def has_regions(self) -> bool:
        return "--planet" in self.recipe

    def seats(self, role: str) -> list[Seat]:
        return self._seats[role]

    def seats_on(self, host: str) -> list[Seat]:
        own = [seat for seats in self._seats.values() for seat in seats if seat.host == host]
        if not own:
            raise ValueError(f"the plan has no host named {host}")
        return own

    def hosts_across(self, regions: list[str], host: str) -> set[str]:
        """Returns the hosts that this one cannot reach while those regions are cut off."""
        own = self.seats_on(host)[0].region
        return {
            seat.host
            for seats in self._seats.values()
            for seat in seats
            if own and seat.region not in ("", own) and (own in regions or seat.region in regions)
        }

    def shard(self, seat: Seat) -> str:
        """Returns the share of the servers that a process of the fleet plays."""
        if not self.has_regions:
            return f"{seat.index}/{len(self.seats('fleet'))}"
        near = [other for other in self.seats("fleet") if other.region == seat.region]
        return f"{near.index(seat)}/{len(near)}@{seat.region}"

    def words(self, table: str, *keys: str) -> list[str]:
        """Returns the options that the table `options` or `java` has under these keys."""
        given = self._tables.get(table, {})
        return [word for key in keys for word in shlex.split(given.get(key, ""))]

    def _add_seat(self, role: str, host: str, region: str) -> None:
        if role not in ROLES:
            raise ValueError(f"{role} is no role: choose from {', '.join(ROLES)}")
        seats = self._seats[role]
        neighbours = sum(seat.host == host for seat in seats)
        first_port, ports_each = PORTS.get(role, (0, 0))
        seats.append(Seat(role, len(seats), host, region, first_port + neighbours * ports_each))
