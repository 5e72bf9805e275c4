"""The HTTP API with nothing in between: no retry, order or expiry that is not written here."""

import http.client
import itertools
import json
import socket
import ssl
import time
from contextlib import closing, suppress

from .cluster import HTTP_PORT
from .journal import now_us

FAILURES = (OSError, http.client.HTTPException, ValueError)
_TRIES_WHILE_STALE = 16


def _is_stale(reply: object) -> bool:
    error = reply.get("error") if isinstance(reply, dict) else None
    return isinstance(error, dict) and error.get("code") == "stale_write"


class Api:
    def __init__(self, cluster, journal, role):
        self._address = cluster.network.address
        self._tls = ssl.create_default_context(cafile=cluster.keys / "ca.pem")
        self._headers = {"Authorization": "Bearer " + cluster.tokens.get(role, "forged")}
        self._journal = journal
        self._sequence = "0"
        self._coordinators = cluster.coordinators
        # Like the real clients, it allows a request a few round trips more on long links.
        self._distance_s = 4 * 2 * cluster.links.one_way_s

    def call(self, coordinator, method, path, body=None, key=None, timeout_s=1.0):
        """Makes one attempt, and records it. The status is 0 if no reply came. A write that is
        refused as stale is sent again at once, as a part of the same attempt."""
        call = dict(to=coordinator, method=method, path=path, request=body, key=key, status=0)
        connection = self._connect(coordinator, timeout_s + self._distance_s)
        call["sent_us"] = now_us()
        try:
            for _ in range(_TRIES_WHILE_STALE):
                self._send(connection, method, path, body, key)
                response = self._receive(connection)
                reply = json.load(response)
                if not _is_stale(reply):
                    break
            call["reply"] = reply
            call["server_us"] = int(response.getheader("Leeway-Now-Us", 0))
            call["status"] = response.status
        except FAILURES as failure:
            call["failure"] = repr(failure)
        finally:
            connection.close()
        self._journal.note("call", **call)
        return call

    def decide(self, dice, method, path, body=None, key=None, among=None, timeout_s=1, limit_s=120):
        """Tries one coordinator after another, with one key, and returns the last call."""
        key = key or f"{dice.getrandbits(96):x}"
        deadline_s = time.monotonic() + limit_s
        while True:
            coordinator = dice.choice(among or self._coordinators)
            call = self.call(coordinator, method, path, body, key, timeout_s)
            if call["status"] not in (0, 503) or time.monotonic() > deadline_s:
                return call
            time.sleep(0.05)

    def insist(self, dice, *request, **options):
        """The same, for a request that must succeed. Returns the reply."""
        call = self.decide(dice, *request, **options)
        if call["status"] != 200:
            raise RuntimeError(f"gave up after {call}")
        return call["reply"]

    def repeat(self, coordinator, requests, seconds):
        """Sends them in turn on one connection, with no record. Returns how many were answered.
        It waits for the last reply, since a write that is given up may still be made."""
        deadline_s, answered = time.monotonic() + seconds, 0
        with closing(self._connect(coordinator, 10)) as connection, suppress(*FAILURES):
            for method, path, body in itertools.cycle(requests):
                if time.monotonic() > deadline_s:
                    break
                self._send(connection, method, path, body)
                self._receive(connection).read()
                answered += 1
        return answered

    def time(self, coordinator, path):
        """Makes one read, and records its status and its times but not its reply."""
        read = dict(to=coordinator, path=path, status=0, sent_us=now_us())
        with closing(self._connect(coordinator, 8)) as connection, suppress(*FAILURES):
            connection.request("GET", path, headers=self._headers)
            response = connection.getresponse()
            response.read()
            read["status"] = response.status
        self._journal.note("timed read", **read)

    def unread(self, coordinator, path):
        """Sends a read, and leaves its reply in the socket until that is closed."""
        connection = self._connect(coordinator, 5)
        connection.request("GET", path, headers=self._headers)
        return closing(connection)

    def open(self, coordinator):
        """A connection whose handshake is over."""
        connection = self._connect(coordinator, 5)
        connection.connect()
        return connection

    def give_up(self, connection, method, path, body, key):
        """Sends a write and hangs up, with no record."""
        with closing(connection):
            self._send(connection, method, path, body, key)

    def _send(
        self,
        connection: http.client.HTTPConnection,
        method: str,
        path: str,
        body: object,
        key: str | None = None,
    ) -> None:
        headers = self._headers | ({"Idempotency-Key": key} if key else {})
        if method in ("PUT", "DELETE"):
            headers["Leeway-After-Sequence"] = self._sequence
        connection.request(method, path, None if body is None else json.dumps(body), headers)

    def _receive(self, connection: http.client.HTTPConnection) -> http.client.HTTPResponse:
        response = connection.getresponse()
        self._sequence = response.getheader("Leeway-Sequence", self._sequence)
        return response

    def abandon(self, coordinator, path):
        """Sends a read and hangs up, with no record."""
        with closing(self._connect(coordinator, 1.0)) as connection, suppress(*FAILURES):
            connection.request("GET", path, headers=self._headers)
            connection.sock.shutdown(socket.SHUT_WR)
            while connection.sock.recv(4096):
                pass

    def events(self, coordinator, silence_s, last_id=None, ids=()):
        """Yields (name, data, id) from a watch of some queries, or else of all, until it breaks or
        falls silent."""
        path = "/v1/watch" + ("?query=" + "&query=".join(ids) if ids else "")
        headers = self._headers | ({"Last-Event-ID": last_id} if last_id else {})
        connection = self._connect(coordinator, silence_s)
        try:
            connection.request("GET", path, headers=headers)
            fields = {}
            for line in connection.getresponse():
                name, _, value = line.decode().strip().partition(":")
                fields[name] = value.strip()
                if line == b"\n" and "data" in fields:
                    yield fields["event"], json.loads(fields.pop("data")), fields.get("id", last_id)
        except FAILURES:
            pass
        finally:
            connection.close()

    def _connect(self, coordinator, timeout_s):
        host = self._address[coordinator]
        return http.client.HTTPSConnection(host, HTTP_PORT, timeout=timeout_s, context=self._tls)
