"""The load. Each actor is a process, so that none delays what another records."""

import dataclasses
import itertools
import logging
import multiprocessing
import os
import random
import threading
import time

import leeway

from . import workload
from .api import Api
from .cluster import HTTP_PORT, WEST
from .journal import Journal, now_us
from .network import WEST_CLIENTS

RANDOM_IDS = [f"steady{n}" for n in range(140)]
TOLERANT_IDS = [f"tolerant{n}" for n in range(40)]
STEADY_IDS = [*RANDOM_IDS, *TOLERANT_IDS, *workload.FIXED_QUERIES]
CHANGING_IDS = {f"writer{w}": [f"w{w}q{n}" for n in range(20)] for w in range(3)}
ALL_IDS = STEADY_IDS + [id for ids in CHANGING_IDS.values() for id in ids]


class Actor:
    def __init__(self, cluster, name, seed, role):
        self.cluster, self.name, self.coordinators = cluster, name, cluster.coordinators
        self.journal = Journal(cluster.folder, name)
        self.api = Api(cluster, self.journal, role)
        self.dice = random.Random(f"{seed} {name}")
        self._token = cluster.tokens.get(role)

    def library(self):
        hosts = self.dice.sample(self.coordinators, len(self.coordinators))
        urls = [f"https://{self.cluster.network.address[host]}:{HTTP_PORT}" for host in hosts]
        ca = str(self.cluster.keys / "ca.pem")
        return leeway.Client(urls, timeout_s=120, token=self._token, ca=ca)

    def write(self, id, query, library=None, among=None):
        """Puts a query, or deletes it if None, and goes on until that is acknowledged."""
        if query and self.cluster.has_intruders:
            query = workload.without_intruders(query)
        body = query and workload.body_of(query)
        request = ("PUT" if query else "DELETE", f"/v1/queries/{id}", body)
        key = f"{self.dice.getrandbits(96):x}"
        sent_us = now_us()
        if library is None:
            reply = self.api.insist(self.dice, *request, key, among=among)
        elif query:
            reply = dataclasses.asdict(library.put_query(id, body["query"]))
        else:
            reply = library.delete_query(id) or {}
        self.journal.note("write", id=id, query=query, sent_us=sent_us, reply=reply)
        return *request, key

    def restore(self, coordinator, backup, id):
        """Makes one attempt to restore a backup with one more query, and notes a refusal."""
        added = {"id": id, "query": "max(load) within 100", "revision": 1, "owner": ""}
        body = {**backup, "queries": [*backup["queries"], added]}
        call = self.api.call(coordinator, "PUT", "/v1/backup", body, timeout_s=5)
        code = call.get("reply", {}).get("error", {}).get("code")
        if code in ("unavailable", "conflict"):
            self.journal.note("refusal", id=id, code=code)

    def stay_with(self, coordinator):
        if self.cluster.links.has_western_clients and coordinator in WEST:
            self.cluster.network.move_to(WEST_CLIENTS)


def write(actor, over):
    """Each id has one writer, so its writes have one order. Old ones are sent again at times."""
    library = actor.library() if actor.name == "writer0" else None
    standing, past = {}, []
    while not over.wait(0.15):
        id = actor.dice.choice(CHANGING_IDS[actor.name])
        luck = actor.dice.random()
        if not standing.get(id) or luck < 0.15:
            standing[id] = workload.random_query(actor.dice)
        else:
            standing[id] = workload.with_new_bound(standing[id], actor.dice) if luck < 0.8 else None
        past.append(actor.write(id, standing[id], library))
        if library is None and actor.dice.random() < 0.2:
            actor.api.insist(actor.dice, *actor.dice.choice(past))


def read(actor, over):
    """Stays with one coordinator, whatever state it is in, and waits out its pauses."""
    coordinator = actor.name.rpartition("-")[2]
    actor.stay_with(coordinator)
    while not over.wait(0.08):
        one = f"/v1/queries/{actor.dice.choice(ALL_IDS)}"
        paths = ["/v1/queries", one, f"{one}/answer", f"{one}/answer?fresh=true"]
        path = actor.dice.choices(paths, [3, 2, 6, 1])[0]
        actor.api.call(coordinator, "GET", path, timeout_s=8)


def restore_in_vain(actor, over):
    """A cluster in use refuses a restore: as a conflict, or as unavailable if it cannot tell."""
    backup = actor.api.insist(actor.dice, "GET", "/v1/backup") | {"zones": [], "queries": []}
    for attempt in itertools.count():
        if over.wait(0.5):
            return
        actor.restore(actor.dice.choice(actor.coordinators), backup, f"restored{attempt}")


def watch_one(actor, over, ids=()):
    coordinator = actor.name.removeprefix("watcher-")
    actor.stay_with(coordinator)
    for attempt in itertools.count():
        for name, data, _ in actor.api.events(coordinator, silence_s=8, ids=ids):
            actor.journal.note(name, data=data, stream=attempt, to=coordinator)
            if over.is_set():
                break
        if over.wait(0.2):
            return


def watch_roaming(actor, over):
    """Moves on every few seconds, and leaves the order to Last-Event-ID alone."""
    last_id = None
    while not over.wait(0.05):
        coordinator = actor.dice.choice(actor.coordinators)
        until_s = time.monotonic() + actor.dice.uniform(0.3, 3)
        for name, data, last_id in actor.api.events(coordinator, 0.8, last_id):
            actor.journal.note(name, data=data, stream=0, to=coordinator)
            if time.monotonic() > until_s:
                break


def use_library(actor, over):
    """Watches and reads through one object of the Python client."""
    library = actor.library()

    def watch():
        for event in library.watch():
            if isinstance(event, leeway.Answer):
                actor.journal.note("answer", data=_as_sent(event), stream=0, library=True)

    threading.Thread(target=watch, daemon=True).start()
    while not over.wait(0.1):
        fresh, sent_us = actor.dice.random() < 0.1, now_us()
        answer = _as_sent(library.answer(actor.dice.choice(STEADY_IDS), fresh=fresh))
        actor.journal.note("answer", data=answer, sent_us=sent_us, fresh=fresh, library=True)


def trespass(actor, over):
    """Asks for what its token does not allow."""
    requests = [("DELETE", "/v1/sources/z1-0"), ("DELETE", "/v1/queries/steady0")]
    allowed_to_others = {"forged": [*requests, ("GET", "/v1/queries")], "read": requests}
    forbidden = allowed_to_others.get(actor.name.removeprefix("trespasser-"), requests[:1])
    while not over.wait(1):
        actor.api.call(actor.dice.choice(actor.coordinators), *actor.dice.choice(forbidden))


def watch_machine(actor, over):
    """Notes the faults that nobody scheduled. They explain a failed check, and excuse none."""
    with open(actor.cluster.disk("probe"), "wb", buffering=0) as probe:
        while not over.is_set():
            began_us = now_us()
            time.sleep(0.1)
            woke_us = now_us()
            probe.write(b".")
            os.fsync(probe.fileno())
            delays_us = {"processor": woke_us - began_us - 100_000, "disk": now_us() - woke_us}
            for what, delay_us in delays_us.items():
                if delay_us > 200_000:
                    actor.journal.note("stall", what=what, delay_us=delay_us)


def _as_sent(answer):
    """An answer of the Python client, in the API's shape."""
    fields = {name: value for name, value in vars(answer).items() if value not in (None, ())}
    if "interval" in fields:
        fields.update(fields.pop("interval")._asdict())
    if "reported" in fields:
        fields["reported"] = fields["reported"]._asdict()
    for nested in fields.keys() & {"groups", "ranking"}:
        fields[nested] = [_as_sent(each) for each in fields[nested]]
    return fields


def cast_for(coordinators):
    """What each actor does, its name, and its token's role."""
    cast = [(write, name, "write") for name in CHANGING_IDS]
    cast += [(read, f"reader-{c}", "read") for c in coordinators]
    cast += [(watch_one, f"watcher-{c}", "read") for c in coordinators]
    cast += [(watch_roaming, "roamer", "read"), (use_library, "library", "read")]
    cast += [(trespass, f"trespasser-{role}", role) for role in ("forged", "read", "write")]
    return cast + [(restore_in_vain, "restorer", "admin"), (watch_machine, "machine", "read")]


class Load:
    def __init__(self, cluster, seed, cast):
        logging.getLogger("leeway").setLevel(logging.ERROR)
        context = multiprocessing.get_context("fork")
        self._over = context.Event()
        self._processes = [
            context.Process(target=act, args=(Actor(cluster, name, seed, role), self._over))
            for act, name, role in cast
        ]
        for process in self._processes:
            process.daemon = True
            process.start()

    def stop(self):
        self._over.set()
        for process in self._processes:
            process.join(30)
            if process.exitcode != 0:
                raise RuntimeError("a client failed, or is stuck")
