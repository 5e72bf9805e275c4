"""What was true of the daemons that come and go, from the record of their runs and pages."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any


@dataclass
class Run:
    """It cannot have been alive outside its span. Its labels may count until it is succeeded."""

    team: str
    began_us: int
    ready_us: float = math.inf
    ended_us: float = math.inf
    succeeded_us: float = math.inf


@dataclass
class Life:
    weight: int = 0
    runs: list[Run] = field(default_factory=list)
    leaving_us: float = math.inf
    # Each page that its exporter served has a time and a depth.
    pages: list[tuple[int, int]] = field(default_factory=list)

    def take(self, note: dict[str, Any]) -> None:
        at_us = note["at_us"]
        match note["event"]:
            case "began":
                self.weight = note["weight"]
                self.runs.append(Run(note["team"], at_us))
            case "ready":
                self.runs[-1].ready_us = at_us
                for run in self.runs[:-1]:
                    run.succeeded_us = min(run.succeeded_us, at_us)
            case "reloaded":
                self.runs[-2].ended_us = at_us
            case "ended":
                self.runs[-1].ended_us = at_us
            case "leaving":
                self.leaving_us = min(self.leaving_us, at_us)

    def teams(self, at_us: int) -> set[str]:
        """Returns the teams of the runs that may have been alive."""
        return {run.team for run in self.runs if run.began_us <= at_us <= run.ended_us}

    def is_due_in(self, teams: list[str], at_us: int) -> bool:
        """Returns whether a query of these teams must count the server or name it as missing."""
        standing = {run.team for run in self.runs if run.began_us <= at_us < run.succeeded_us}
        return self.runs[0].ready_us <= at_us < self.leaving_us and standing <= set(teams)


def read_lives(notes: dict[str, list[dict[str, Any]]]) -> dict[str, Life]:
    lives: dict[str, Life] = defaultdict(Life)
    for note in sorted(notes["life"], key=lambda note: note["at_us"]):
        lives[note["id"]].take(note)
    for page in notes["served"]:
        lives[page["id"]].pages.append((page["at_us"], page["depth"]))
    return dict(lives)
