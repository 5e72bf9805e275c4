"""Join tokens in the right hands, and tokens and keys in the wrong ones."""

import shutil
import socket
import ssl
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

from . import workload
from .cluster import CATALOG_PORT, MEMBERS, RELAYS
from .drills import BEAT_S, Drill
from .journal import now_us

# ZooKeeper's request for a new session: the version, a transaction, a timeout, a session and a
# password.
_CONNECT = struct.pack(">iiqiqi16s", 44, 0, 0, 4000, 0, 16, bytes(16))
_AUTHENTIC = {"authentic": True}


class Thieves(Drill):
    """They have credentials of one zone. Each theft is noted beside what SECURITY.md allows it."""

    def run(self):
        self._zone, self._other_zone = self.dice.sample(workload.ZONES, 2)
        self._victims = self._servers_of(self._zone)
        self._foreigners = self._servers_of(self._other_zone)
        self._token = self._join_token()
        self.harmless(self._steal_in_calm)
        self.harmless(self._reach_the_catalog)
        self._steal_in_failures()
        self.settle()
        self._replace_stolen_key()
        self._steal_the_expected()

    def _servers_of(self, zone):
        return self.dice.sample([id for id in workload.servers() if id.startswith(zone)], 12)

    def _join_token(self, *options):
        path = self._new_file()
        path.write_text(self.cluster.run_keys("join", self._zone, *options))
        return path

    def _new_file(self):
        return self.cluster.disk(f"secret-{self.dice.getrandbits(64):x}")

    def _key_of(self, id):
        """As the holder of the zone's relay folder can make for any id."""
        self.cluster.run_keys("source", self._zone, id)
        return shutil.copy(self.cluster.key_file(self._zone, id), self._new_file())

    def _theft(self, name, id, allowed, key=None, token=None, gauge="load", seconds=8, **more):
        """Returns what makes the attempt. `allowed` has the outcomes that must be just so. A thief
        whose credential is `authentic` for its zone and its id is a claimant, and may be missed."""
        zone, site = (more.get(part, self._zone) for part in ("zone", "site"))
        files = key or self._new_file(), token or self._new_file()

        def attempt():
            began_us = now_us()
            got = self.cluster.run_thief(id, site, gauge, *files, seconds, zone)
            if more.get("authentic"):
                labels = {"site": zone, "rack": "loot", "id": id}
                self.journal.note("claimant", id=id, labels=labels, began_us=began_us, got=got)
            self.journal.note("theft", name=name, id=id, got=got, allowed=allowed)

        return attempt

    def _steal_in_calm(self):
        theft, victim, foreigner = self._theft, self._victims.pop, self._foreigners.pop
        no_key, unheard = {"key": False, "enrolled": False}, {"enrolled": False}
        token, elsewhere = self._token, {"zone": self._other_zone, "site": self._other_zone}
        expired = self._join_token("--valid-for", "1s")
        for_one = self._join_token("--id", "loot-one")
        stolen_id, foreign_id = victim(), foreigner()
        # It has no metric that the clients ask about. Without it the refusals would show nothing.
        control = {"allowed": {"key": True, "enrolled": True}, "gauge": "loot", "seconds": 12}
        control |= _AUTHENTIC
        # These have valid keys, so they are rightly missing from any query of their own gauge.
        refused = {"allowed": unheard, "gauge": "loot"} | _AUTHENTIC
        at_once(
            theft("token, new id", "loot-new", token=token, **control),
            theft("token, enrolled id", victim(), no_key, token=token, **_AUTHENTIC),
            theft("token, another zone", "loot-abroad", no_key, token=token, **elsewhere),
            theft("token, another zone's id", foreigner(), token=token, **refused),
            theft("token, unpinned site", "loot-pin", token=token, site=self._other_zone, **refused),
            theft("expired token", "loot-late", no_key, token=expired, **_AUTHENTIC),
            theft("token for another id", "loot-two", no_key, token=for_one),
            theft("key of another id", victim(), unheard, key=self._key_of(stolen_id)),
            theft("zone's key, foreign id", foreign_id, key=self._key_of(foreign_id), **refused),
            theft("zone's key, abroad", foreign_id, unheard, self._key_of(foreign_id), **elsewhere),
        )

    def _reach_the_catalog(self):
        for part in ("coordinator", f"relays/{self._zone}"):
            for member in MEMBERS:
                got = {"session": self._gets_session(part, member)}
                allowed = {"session": part == "coordinator"}
                self.journal.note("theft", name=f"{part} to {member}", got=got, allowed=allowed)

    def _gets_session(self, part, member):
        tls = ssl.create_default_context(cafile=self.cluster.keys / "ca.pem")
        tls.load_cert_chain(self.cluster.keys / part / "identity.pem")
        tls.check_hostname = False
        address = self.network.address[member], CATALOG_PORT
        with suppress(OSError), tls.wrap_socket(socket.create_connection(address, 8)) as link:
            link.sendall(_CONNECT)
            return bool(link.recv(4))
        return False

    def _steal_in_failures(self):
        """A thief asks for the key of a server that is enrolled but dead, of relays that have just
        started while no coordinator runs. New servers ask for theirs in the same state."""
        dead = self._victims.pop()
        spares = [id for id in workload.servers(spare=True) if id.startswith(self._zone)]
        no_key = {"allowed": {"key": False, "enrolled": False}} | _AUTHENTIC
        theft = self._theft("token, dead server", dead, token=self._token, seconds=25, **no_key)
        with self.ordering([dead], "stop", "start"), ThreadPoolExecutor(1) as threads:
            stealing = threads.submit(theft)
            time.sleep(3)
            self._join(spares[0], self._token)
            self.kill([self.owner_of(self._zone)], seconds=2)
            self._join(spares[1], self._token)
            at_once(
                partial(self.kill, self.coordinators, seconds=5),
                partial(self.kill, RELAYS[self._zone], seconds=0.5),
            )
            self._join(spares[2], self._token)
            stealing.result()

    def _replace_stolen_key(self):
        """The thief's copy is refused. The server gets another key with a token for its id."""
        id = self._victims.pop()
        stolen = self._key_of(id)
        self.cluster.tell("stop", id)
        self.cluster.run_keys("revoke-source", self._zone, id)
        time.sleep(2.5)
        self._theft("revoked key", id, {"enrolled": False}, key=stolen, seconds=5)()
        self._join(id, self._join_token("--id", id))
        time.sleep(3 * BEAT_S)

    def _steal_the_expected(self):
        """The inventory expects two servers in another zone. Later they start, and must count."""
        spares = [id for id in workload.servers(spare=True) if id.startswith(self._other_zone)][:2]
        inventory = [{"targets": [id], "labels": self.cluster.labels[id]} for id in spares]
        sent_us = now_us()
        self.api.insist(self.dice, "PUT", "/v1/inventory", inventory, timeout_s=8)
        for id in spares:
            self.journal.note("expected", id=id, sent_us=sent_us)
        refused, key = {"allowed": {"enrolled": False}, "gauge": "loot"}, self._key_of(spares[1])
        refused |= _AUTHENTIC
        at_once(
            self._theft("token, expected elsewhere", spares[0], token=self._token, **refused),
            self._theft("zone's key, expected elsewhere", spares[1], key=key, **refused),
        )
        for id in spares:
            self.cluster.tell("start", id)
            self.journal.note("joining", id=id)
        time.sleep(3 * BEAT_S)

    def _join(self, id, token):
        self.cluster.key_file(self._zone, id).unlink()
        self.cluster.tell("start", id, f"@{token}")
        self.journal.note("joining", id=id)


def at_once(*actions):
    with ThreadPoolExecutor(len(actions)) as threads:
        for running in [threads.submit(action) for action in actions]:
            running.result()
