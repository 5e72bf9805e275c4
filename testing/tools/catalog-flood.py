#!/usr/bin/env python3
"""Floods the cluster of `leeway up` with puts, and says how they and the example queries fared.

    testing/tools/catalog-flood.py PORT costly|refused|churn|QUERY COUNT

In a QUERY of your own, N stands for the number of the put.
"""
import collections
import http.client
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

CLIENTS = 64
PADDING = "|".join(["x" * 99] * 160)


def call(port, method, path, body=None):
    """Returns the status and the reply, or the name of the failure and nothing."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
    try:
        headers = {"Content-Type": "application/json"}
        while True:
            connection.request(method, path, body and json.dumps(body), headers)
            reply = connection.getresponse()
            content = json.loads(reply.read())
            if content.get("error", {}).get("code") not in ("sequence_required", "stale_write"):
                return reply.status, content
            headers["Leeway-After-Sequence"] = reply.getheader("Leeway-Sequence")
    except (OSError, http.client.HTTPException) as failure:
        return type(failure).__name__, None
    finally:
        connection.close()


def put_of(kind, number):
    """The id and the text of one put."""
    if kind == "costly":
        return f"flood{number}", f"count(egress_mbps > {number}) by (id) within 0"
    if kind == "refused":
        return f"flood{number}", f'sum(egress_mbps{{site="{number}{"x" * len(PADDING)}"}}) within 1'
    if kind == "churn":
        return f"flood{number % CLIENTS}", f'sum(egress_mbps{{site=~"{number}|{PADDING}"}}) within 1'
    return f"flood{number}", kind.replace("N", str(number))


def main(port, kind, count):
    def put(number):
        name, query = put_of(kind, number)
        return call(port, "PUT", f"/v1/queries/{name}", {"query": query})

    began = time.monotonic()
    with ThreadPoolExecutor(CLIENTS) as pool:
        replies = list(pool.map(put, range(count)))
    print(dict(collections.Counter(status for status, _ in replies)), f"in {time.monotonic() - began:.0f} s")
    print("last reply:", str(replies[-1][1])[:300])
    time.sleep(12)
    for coordinator in range(port, port + 3):
        status, reply = call(coordinator, "GET", "/v1/status")
        print(coordinator, status, reply and (reply.get("answers"), reply.get("query_memory")))


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2], int(sys.argv[3]))
