"""Requests, each of which fails over between the coordinators."""

from __future__ import annotations

import json
import ssl
import time
import unicodedata
import uuid
from collections.abc import Iterable, Sequence
from typing import Literal
from urllib.parse import quote, urlencode

from ._coordinators import FAILURES, Coordinators
from ._history import History, Transitions
from ._latest import Held, LatestAnswers, ServerTime, local_s
from ._model import (
    Answer,
    ClusterStatus,
    Json,
    MaintenanceWindow,
    MissingMember,
    Query,
    Unavailable,
)
from ._watch import Watch

# A paused coordinator accepts a connection and says nothing, so each attempt has its own limit. It
# grows by this much with each round, in case the coordinators are only slow.
_MAX_ID_BYTES = 100
_ATTEMPT_S = 1.0
# A new question is usually answered at the next beat or the one after.
_QUESTION_ATTEMPT_S = 7.0
_PAUSE_BETWEEN_ROUNDS_S = 0.1


class Client:
    """A client of a Leeway cluster, safe to share between threads.

    It prefers the nearest of `servers`, and of those that are about as near the first. It gives a
    request `timeout_s` over all its attempts. Across all its reads and watches a query's timestamps
    never go back, and an answer that has expired is given as unavailable. To that end it remembers
    one answer for each query that it has seen.

    A cluster with security needs https addresses, a `token`, and as `ca` the path of its ca.pem.
    For anything else about TLS, give a context as `tls` in place of `ca`.
    """

    def __init__(
        self,
        servers: Sequence[str],
        *,
        timeout_s: float = 10.0,
        token: str | None = None,
        ca: str | None = None,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        if ca and tls:
            raise ValueError("give ca or tls, and not both")
        if ca:
            tls = ssl.create_default_context(cafile=ca)
        self._coordinators = Coordinators(servers, tls, token)
        self._timeout_s = timeout_s
        self._latest = LatestAnswers()
        self._used = False

    def put_query(self, id: str, query: str, *, labels: dict[str, str] | None = None,
                  annotations: dict[str, str] | None = None) -> Query:
        """Registers a query, or replaces the one with this id. It is durable once this returns.

        The labels and annotations are those that its alerts are to have in Alertmanager.
        """
        fields = {"query": query, "labels": labels, "annotations": annotations}
        given = {name: value for name, value in fields.items() if value is not None}
        body, _ = self._request("PUT", _path_of(id), given)
        return Query.from_json(body)

    def get_query(self, id: str) -> Query:
        body, _ = self._request("GET", _path_of(id))
        return Query.from_json(body)

    def list_queries(self) -> list[Query]:
        body, _ = self._request("GET", "/v1/queries")
        return [Query.from_json(query) for query in body["queries"]]

    def list_pending(self) -> list[tuple[str, str]]:
        """The kind and name of each saved write that a cut-off region may still answer without."""
        body, _ = self._request("GET", "/v1/pending", attempt_s=_QUESTION_ATTEMPT_S)
        return [(write["kind"], write["name"]) for write in body["writes"]]

    def delete_query(self, id: str) -> None:
        """Deletes a query if it exists."""
        self._request("DELETE", _path_of(id))

    def ask(self, promql: str) -> Answer:
        """Answers some PromQL once, which takes a few seconds the first time.

        It needs no bound, no tolerance and no more than a read token.
        """
        body, replied = self._request(
            "POST", "/v1/ask", {"query": promql}, attempt_s=_QUESTION_ATTEMPT_S)
        answer = Answer.from_json(body["answer"])
        alone = LatestAnswers()
        alone.admit(Held.of(answer, ServerTime(replied.sent_s, body["received_us"])))
        return alone.current(answer.query).answer

    def explain(self, query: str) -> Json:
        """Estimates what a query would cost, without registering it. The fields are the API's."""
        body, _ = self._request("POST", "/v1/explain", {"query": query})
        return body

    def answer(self, id: str, *, fresh: bool = False, stale: bool = False) -> Answer:
        """The latest answer or, if `fresh`, one for now, at a message from each member.

        With `stale`, a coordinator that has lost the catalog gives what it last knew. That is for
        operators: such an answer is never bounded or usable.
        """
        options = [f"{name}=true" for name, on in (("fresh", fresh), ("stale", stale)) if on]
        path = _path_of(id) + "/answer" + ("?" + "&".join(options) if options else "")
        # A first read must follow whatever was read elsewhere, and later ones are ordered here.
        headers = {"Last-Event-ID": "0"} if self._latest.holds(id) else {}
        body, server_time = self._request("GET", path, headers=headers)
        self._latest.admit(Held.of(Answer.from_json(body), server_time))
        return self._latest.current(id).answer

    def list_missing(self, id: str) -> list[MissingMember]:
        """All who are missing from the query's latest answer, which itself names only 100."""
        body, _ = self._request("GET", _path_of(id) + "/missing")
        return [MissingMember.from_json(source) for source in body["sources"]]

    def history(
        self,
        id: str,
        *,
        labels: dict[str, str] | None = None,
        from_us: int = 0,
        until_us: int | None = None,
        resolution: Literal["beat", "minute", "hour"] = "beat",
        limit: int = 1000,
    ) -> History:
        """The latest answers of a span. For one group, give all its `labels`.

        Finer points are summed up to the `resolution`, and coarser ones are given where no others
        are kept. It works without the catalog.
        """
        options = [("label", f"{name}={value}") for name, value in (labels or {}).items()]
        options += [("resolution", resolution), ("stale", "true")]
        return History.from_json(
            self._read_past(_path_of(id) + "/history", options, from_us, until_us, limit))

    def transitions(
        self, ids: Sequence[str] = (), *, from_us: int = 0, until_us: int | None = None,
        limit: int = 100,
    ) -> Transitions:
        """When answers changed their status, reason or verdict. No ids means all queries."""
        options = [("query", id) for id in ([ids] if isinstance(ids, str) else ids)]
        return Transitions.from_json(
            self._read_past("/v1/transitions", options, from_us, until_us, limit))

    def start_maintenance(
        self,
        name: str,
        duration_s: float,
        *,
        sources: Iterable[str] = (),
        selector: str | None = None,
    ) -> MaintenanceWindow:
        """Takes sources out of every query, and returns once they are out.

        They come back by themselves. It replaces any window of the same name.
        """
        scope = {"sources": list(sources), "selector": selector}
        request = {"duration_ms": round(duration_s * 1000), **scope}
        body, _ = self._request("PUT", _path_of(name, "maintenance"), request)
        return MaintenanceWindow.from_json(body)

    def extend_maintenance(self, name: str, duration_s: float) -> MaintenanceWindow:
        """Has a window last for at least so long from now, with the sources that it has."""
        request = {"duration_ms": round(duration_s * 1000)}
        body, _ = self._request("PUT", _path_of(name, "maintenance") + "/until", request)
        return MaintenanceWindow.from_json(body)

    def end_maintenance(self, name: str) -> None:
        """Ends a window early, if it exists, and returns once its sources count again."""
        self._request("DELETE", _path_of(name, "maintenance"))

    def list_maintenance(self) -> list[MaintenanceWindow]:
        body, _ = self._request("GET", "/v1/maintenance")
        return [MaintenanceWindow.from_json(window) for window in body["windows"]]

    def status(self) -> ClusterStatus:
        """The cluster's health, and what is safe to restart."""
        body, _ = self._request("GET", "/v1/status")
        return ClusterStatus.from_json(body)

    def watch(self, ids: Iterable[str] | None = None) -> Watch:
        """Watches these queries, which need not exist yet, or by default every query."""
        wanted = None if ids is None else sorted(set(ids))
        if isinstance(ids, str) or wanted == []:
            raise ValueError("give a list of one or more ids, or None to watch every query")
        for id in wanted or []:
            if not 0 < len(id.encode()) <= _MAX_ID_BYTES or any(unicodedata.category(c) == "Cc" for c in id):
                raise ValueError(f"a query id must be 1 to {_MAX_ID_BYTES} bytes of printable text")
        return Watch(self._coordinators, self._latest, wanted or [])

    def _read_past(
        self, path: str, options: list[tuple[str, str]], from_us: int, until_us: int | None,
        limit: int,
    ) -> Json:
        span = {"from_us": from_us, "until_us": until_us, "limit": limit}
        given = [(name, str(int(value))) for name, value in span.items() if value is not None]
        # The coordinator may be waiting for another, so a second is not tried as soon.
        body, _ = self._request(
            "GET", f"{path}?{urlencode(options + given)}", attempt_s=_QUESTION_ATTEMPT_S)
        return body

    def _request(
        self, method: str, path: str, body: Json | None = None, headers: Json | None = None,
        attempt_s: float = _ATTEMPT_S,
    ) -> tuple[Json, ServerTime]:
        if self._used:  # A script that makes one request has no use for measurements.
            self._coordinators.probe_if_due()
        self._used = True
        # One key for all attempts, since a coordinator that we gave up on may yet make the write.
        if method != "GET":
            headers = {"Idempotency-Key": str(uuid.uuid4())}
        deadline_s = local_s() + self._timeout_s
        failures: dict[str, str] = {}
        pending: Unavailable | None = None
        waited_s: int | None = None  # It is forgotten once a whole round has failed in time.
        extra_s = attempt_s - _ATTEMPT_S
        while local_s() < deadline_s:
            for address in self._coordinators.in_order():
                path_s = 2 * (self._coordinators.round_trip_s(address) or 0)
                limit_s = min(attempt_s + path_s, deadline_s - local_s())
                if limit_s <= 0:
                    break
                try:
                    if extra_s:  # A coordinator that hangs must leave the others time to reply.
                        short_s = min(attempt_s - extra_s + path_s, limit_s)
                        self._coordinators.await_sign_of_life(address, short_s)
                    return self._attempt(address, method, path, body, limit_s, headers)
                except FAILURES as failure:
                    failures[address] = str(failure)
                    if isinstance(failure, Unavailable) and failure.pending:
                        pending = failure
                        continue
                    if isinstance(failure, Unavailable) and failure.retry_after_s is not None:
                        # The whole cluster is busy, so another coordinator would do no better.
                        if local_s() + failure.retry_after_s >= deadline_s:
                            raise
                        waited_s = failure.retry_after_s
                        time.sleep(waited_s)
                        break
                    self._coordinators.failed(address)
            else:
                waited_s = None if local_s() < deadline_s else waited_s
            attempt_s += _ATTEMPT_S
            time.sleep(_PAUSE_BETWEEN_ROUNDS_S)
        if pending is not None:
            raise pending
        details = "".join(f"\n  {address}: {why}" for address, why in failures.items())
        unserved = Unavailable("no coordinator could serve the request" + details)
        unserved.retry_after_s = waited_s
        raise unserved

    def _attempt(
        self,
        address: str,
        method: str,
        path: str,
        body: Json | None,
        limit_s: float,
        headers: Json | None,
    ) -> tuple[Json, ServerTime]:
        """A write is stale if its subject was written after the last reply to this client. The
        refusal brings the client up to date, so it is sent again at once."""
        until_s = local_s() + limit_s
        while True:
            exchange = self._coordinators.exchange(address, method, path, body, limit_s, headers)
            try:
                with exchange as (response, sent_s):
                    server_us = int(response.getheader("Leeway-Now-Us", "absent"))
                    return json.load(response), ServerTime(sent_s, server_us)
            except Unavailable as refusal:
                limit_s = until_s - local_s()
                if refusal.code != "stale_write" or limit_s <= 0:
                    raise


def _path_of(id: str, collection: str = "queries") -> str:
    if id in ("", ".", ".."):
        raise ValueError(f"{id!r} cannot be an id: use letters and digits")
    return f"/v1/{collection}/" + quote(id, safe="")
