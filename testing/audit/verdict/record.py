"""A record, read back and sorted into what the checks ask about."""

import json
from collections import defaultdict
from pathlib import Path

from .lives import read_lives
from .pages import read_pages
from .truth import Truth

# The coordinators put these queries themselves, to name the servers at fault.
_OWN_PREFIX = "servers-of:"


def _parse(line):
    """JSON has no infinity, so the open end of an interval is a string."""
    return json.loads(line, object_hook=_with_open_ends if "Infinity" in line else None)


def _with_open_ends(fields):
    return {name: float(value) if _is_open(value) else value for name, value in fields.items()}


def _is_open(end):
    return end in ("Infinity", "-Infinity")


class Record:
    def __init__(self, folder):
        paths = sorted((folder / "record").glob("*.jsonl"))
        lines = [_parse(line) for path in paths for line in path.read_text().splitlines()]
        of = defaultdict(list)
        for line in _with_heartbeats(lines):
            of[line["kind"]].append(line)
        (self.begin,), (self.end,) = of["begin"], of["end"]
        self.calls, self.faults, self.notices = of["call"], of["fault"], of["notice"]
        self.stalls, self.refusals, self.full_disks = of["stall"], of["refusal"], of["full disk"]
        self.rosters, self.abandoned = of["roster"], of["abandoned"]
        self.refused_writes, self.placements = of["refused write"], of["owners"]
        self.limited_rosters, self.settings = of["limited roster"], of["settings"]
        self.estimates, self.successors = of["estimate"], of["successors"]
        self.incidents, self.all_polls = of["incident"], of["alerts"]
        self.attacks, self.states, self.thefts = of["attack"], of["state"], of["theft"]
        self.joiners, self.heirs = of["joining"], of["heirs"]
        self.notes = of
        self.deploys = [note["window"] for note in of["maintenance"] if "by_deploy" in note]
        self.truth = Truth(folder / "record", self.begin, of)

        self.writes = defaultdict(list)
        self.puts = {}
        for write in sorted(of["write"], key=lambda write: write["at_us"]):
            self._add(write)

        self.answers = of["answer"] + [
            {**call, "data": call["reply"], "fresh": "fresh" in call["path"]}
            for call in self.calls
            if call["status"] == 200 and "/answer" in call["path"]
        ]
        self.answers.sort(key=lambda answer: answer["at_us"])
        claims = self._distinct_claims()
        self.claims = [one for one in claims if not one["data"]["query"].startswith(_OWN_PREFIX)]
        _unlist(self.calls, _OWN_PREFIX)

    def put_of(self, answer):
        """The write that made the revision which an answer names, if there is one."""
        return self.puts.get((answer["data"]["query"], answer["data"]["revision"]))

    def selectors_of(self, answer: dict) -> list[list]:
        """Those that it can be of. A coordinator's own query has one that its alert has had."""
        id, puts = answer["data"]["query"], [self.put_of(answer)]
        if id.startswith(_OWN_PREFIX):
            puts = self.writes.get(id.removeprefix(_OWN_PREFIX), [])
        return [put["query"].get("where", []) for put in puts if put and put["query"]] or [[]]

    def steady_members(self):
        """By id, the founders that each steady query selects."""
        wheres = {id: self.writes[id][0]["query"]["where"] for id in self.end["steady"]}
        return {id: set(self.truth.possible_members(where, 0)[0]) for id, where in wheres.items()}

    def answers_during(self, from_us, until_us):
        """Those that are both about that time and delivered in it."""
        for answer in self.answers:
            if from_us < answer["data"].get("timestamp_us", 0) and answer["at_us"] < until_us:
                # The Python client gives this reason of its own, to an answer that it withdraws.
                if not ("library" in answer and answer["data"].get("reason") == "expired"):
                    yield answer

    def faults_with(self, mark):
        return [fault for fault in self.faults if mark in fault]

    def watchers(self):
        return [f"watcher-{coordinator}" for coordinator in self.end["coordinators"]]

    def watches(self) -> list[str]:
        """The clients that watch every steady query."""
        return ["library", *self.watchers()]

    def _add(self, write):
        earlier = self.writes[write["id"]]
        if earlier:
            earlier[-1]["replaced_us"] = write["at_us"]
        earlier.append(write)
        if write["query"]:
            self.puts[write["id"], write["reply"]["revision"]] = write

    def _distinct_claims(self):
        """Each answer that says something, as it was first delivered."""
        seen = set()
        for answer in self.answers:
            data = answer["data"]
            text = json.dumps(data, sort_keys=True)
            if text not in seen and data.keys() & {"lo", "groups", "alert"}:
                seen.add(text)
                yield answer


class SeriesRecord(Record):
    """Its `claims` are those about gauges. Alerts over series are judged at Alertmanager."""

    def __init__(self, folder):
        super().__init__(folder)
        self.pages = read_pages(folder / "record")
        # Only one actor's are in a certain order.
        self.polls = [poll for poll in self.all_polls if poll["actor"] == "pager"]
        queries = [(self.put_of(answer) or {}).get("query", {}) for answer in self.claims]
        self.series_claims = [a for a, query in zip(self.claims, queries) if "shape" in query]
        self.claims = [a for a, query in zip(self.claims, queries) if "text" not in query]


class AttackedRecord(Record):
    """The intruders' own requests and queries are set apart from the other clients'."""

    def __init__(self, folder):
        super().__init__(folder)
        self.intruders_answers = list(filter(_is_loot, self.answers))
        self.answers, self.claims, self.notices, self.estimates = (
            [event for event in events if not _is_loot(event)]
            for events in (self.answers, self.claims, self.notices, self.estimates)
        )
        self.calls = [call for call in self.calls if call["actor"] != "Intruders"]
        _unlist(self.calls, "loot")


class DaemonRecord(Record):
    """Its `claims` are those about gauges. Its alerts are judged at Alertmanager."""

    def __init__(self, folder):
        super().__init__(folder)
        of = self.notes
        self.page_polls, self.troubles, self.dues = of["pages"], of["trouble"], of["due"]
        self.timed_reads, self.deletes = of["timed read"], of["delete"]
        self.messes = defaultdict(list)
        for note in sorted(of["mess"], key=lambda note: note["at_us"]):
            self.messes[note["server"], note["mess"]].append(note["at_us"])
        claims = [answer for answer in self.claims if not _is_loot(answer)]
        queries = [(self.put_of(answer) or {}).get("query", {}) for answer in claims]
        self.input_claims = [a for a, query in zip(claims, queries) if "input" in query]
        self.claims = [a for a, query in zip(claims, queries) if "text" not in query]


class RelapseRecord(DaemonRecord):
    def __init__(self, folder):
        super().__init__(folder)
        of = self.notes
        self.absences, self.held_writes = of["absent"], of["after a held write"]
        self.spikes, self.rejoinings, self.known_values = of["spikes"], of["rejoined"], of["known"]


class GuestRecord(DaemonRecord):
    def __init__(self, folder):
        super().__init__(folder)
        of = self.notes
        self.truths, self.reloads, self.recoveries = of["truth"], of["reload"], of["recovery"]
        self.java_answers, self.java_ends = of["java answer"], of["java end"]
        self.odd_names, self.survivals = of["odd names"], of["survival"]
        self.timepieces, self.sessions = of["timepiece"], of["session"]
        self.fillings = of["filling"]


class LivingRecord(DaemonRecord):
    """A question counts as a query that was put for its one answer."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.lives, self.probes = read_lives(self.notes), self.notes["readiness"]
        self.questions, self.restores = self.notes["question"], self.notes["restored"]
        replies = []
        for number, question in enumerate(q for q in self.questions if q["status"] == 200):
            self.puts["question", number] = question
            data = question["reply"]["answer"] | {"query": "question", "revision": number}
            replies.append(question | {"data": data, "reply": None})
        self.question_claims = [reply for reply in replies if "text" not in reply["query"]]
        known = filter(self.put_of, [*self._distinct_claims(), *replies])
        self.text_claims = [answer for answer in known if "text" in self.put_of(answer)["query"]]


class OutageRecord(SeriesRecord):
    """The queries that are there only to make work are set apart, and so are the windows."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.page_polls, self.dues = self.notes["pages"], self.notes["due"]
        self.histories = [c for c in self.calls if "/history" in c["path"] and c["status"] == 200]
        self.backups = [c for c in self.calls if (c["path"], c["status"]) == ("/v1/backup", 200)]
        self.ballast_answers = list(filter(_is_ballast, self.answers))
        self.answers = [answer for answer in self.answers if not _is_ballast(answer)]
        self.claims = [answer for answer in self.claims if not _is_ballast(answer)]
        _unlist(self.calls, "ballast")
        known = filter(self.put_of, self._distinct_claims())
        self.window_claims = [a for a in known if "window" in self.put_of(a)["query"]]

    def watches(self) -> list[str]:
        return self.watchers()


def _is_ballast(answer: dict) -> bool:
    return answer["data"]["query"].startswith("ballast")


def _is_loot(event):
    return event["data"]["query"].startswith("loot")


def _unlist(calls, prefix):
    for call in calls:
        if call["path"] == "/v1/queries" and call["status"] == 200:
            listed = call["reply"]["queries"]
            listed[:] = [query for query in listed if not query["id"].startswith(prefix)]


def _with_heartbeats(lines):
    """Gives each event of a stream the coordinator's time, as last heard on that stream."""
    heard_us = {}
    for line in lines:
        if line["kind"] == "heartbeat":
            heard_us[line["actor"]] = line["data"]["now_us"]
        elif line["kind"] == "answer" and "to" in line:
            line["server_us"] = heard_us[line["actor"]]
        yield line
