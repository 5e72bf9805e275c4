"""Spells out the `leeway` command of each role."""

import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

from plan import Plan, Seat

# The launcher gives these options to a relay. A pause of the bench's roles costs as much.
OF_A_SERVER = (
    "-XX:-UsePerfData -XX:MaxHeapFreeRatio=90"
    " -XX:InlineSmallCode=800 -XX:FreqInlineSize=150 -XX:LoopUnrollLimit=0"
)
OF_THE_LOAD = OF_A_SERVER + " -XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0"
DECLARED_CLOCK = ["--clock-error", "1ms"]
JAVA_OPTIONS = {
    "relays": OF_A_SERVER,
    "fleet": OF_THE_LOAD,
    "clients": OF_THE_LOAD,
    "meter": "-Xmx64m -XX:+UseSerialGC -XX:TieredStopAtLevel=1",
}
METERED_ROLES = {"coordinator", "relays"}


@dataclass(frozen=True)
class Machine:
    """A machine is one host of a plan, with the places of its files."""

    plan: Plan
    host: str
    leeway: Path
    keys: Path
    work: Path
    logs: Path

    @property
    def seats(self) -> list[Seat]:
        return self.plan.seats_on(self.host)

    @property
    def workload(self) -> Path:
        return self.work / "workload"

    @property
    def parts(self) -> Path:
        return self.work / "parts"

    def outline(self) -> dict[str, float]:
        return json.loads((self.workload / "workload.json").read_text(encoding="utf-8"))

    def spawn(self, role: str, name: str, arguments: list[object]) -> subprocess.Popen[bytes]:
        """Starts `leeway` in the folder of logs, with the plan's options for a role and a name."""
        java = [JAVA_OPTIONS.get(role, ""), *self.plan.words("java", *dict.fromkeys([role, name]))]
        with (self.logs / f"{name}.log").open("ab") as log:
            return subprocess.Popen(
                [str(word) for word in (self.leeway, *arguments)]
                + self.plan.words("options", role),
                env={**os.environ, "LEEWAY_JAVA_OPTS": " ".join(java).replace("{name}", name)},
                cwd=self.logs,
                stdout=log,
                stderr=log,
            )

    def call(self, name: str, arguments: list[object]) -> None:
        """Runs `leeway` to its end, with the plan's options for that name."""
        if self.spawn(name, name, arguments).wait() != 0:
            raise ChildProcessError(f"{name} failed: see {self.logs / name}.log")

    def bench(self, command: str, *arguments: object) -> None:
        self.call(command, ["bench", command, *arguments])

    def layout(self) -> list[object]:
        """Returns the options from which a process works out where each zone's relays are."""
        relays = self.plan.seats("relays")
        regions = ["--relay-regions", ",".join(seat.region for seat in relays)]
        return [
            *("--relays", ",".join(seat.address for seat in relays)),
            *(regions if self.plan.has_regions else []),
            *self.plan.words("options", "zones"),
        ]

    def server_arguments(self, seat: Seat, members: list[Seat]) -> list[object]:
        """Returns the command of a member of this catalog, or of one of its coordinators."""
        catalog = ",".join(member.address for member in members)
        if seat in members:
            return [
                *("catalog", "--id", seat.index + 1, "--members", catalog),
                *("--data", self.work / seat.name, "--credentials", self.keys / "catalog"),
                *("--bootstrap-once", self.work / f"{seat.name}.founded"),
            ]
        return [
            *("coordinator", "--id", seat.name, "--catalog", catalog),
            *("--http", seat.address, "--listen", seat.peer_address),
            *("--credentials", self.keys / "coordinator", "--state-dir", self.work / seat.name),
            *([] if "--clock-error" in self.plan.words("options", seat.role) else DECLARED_CLOCK),
            *("--traffic-file", self._traffic_file(seat)),
        ]

    def arguments(self, seat: Seat, start: float) -> list[object]:
        coordinators = self.plan.seats("coordinator")
        clients = self.plan.seats("clients")
        match seat.role:
            case "catalog" | "coordinator":
                return self.server_arguments(seat, self.plan.seats("catalog"))
            case "relays":
                return [
                    *("bench", "relays", "--workload", self.workload, "--keys", self.keys),
                    *(*self.layout(), "--index", seat.index),
                    *("--coordinators", ",".join(other.peer_address for other in coordinators)),
                    *("--traffic-file", self._traffic_file(seat)),
                ]
            case "fleet":
                return [
                    *(*self._recorder("fleet", start), "--keys", self.keys, *self.layout()),
                    *("--shard", self.plan.shard(seat), "--time-from", clients[0].address),
                ]
            case _:
                return [
                    *(*self._recorder("clients", start), "--keys", self.keys),
                    *("--server", ",".join(f"https://{other.address}" for other in coordinators)),
                    *("--processes", len(clients), "--index", seat.index),
                    *(["--time-listen", seat.address] if seat.index == 0 else []),
                ]

    def meter_arguments(self, start: float) -> list[object] | None:
        """Returns None if no process of this machine has traffic to record."""
        files = [self._traffic_file(seat) for seat in self.seats if seat.role in METERED_ROLES]
        return [*self._recorder("meter", start), "--name", self.host, *files] if files else None

    def _recorder(self, role: str, start: float) -> list[object]:
        return ["bench", role, "--workload", self.workload, "--start", start, "--parts", self.parts]

    def _traffic_file(self, seat: Seat) -> Path:
        return self.work / f"{seat.name}.traffic"
