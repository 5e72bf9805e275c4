"""The record as it is written: one file of JSON lines for each actor."""

import json
import threading
import time


def now_us():
    return time.time_ns() // 1000


class Journal:
    def __init__(self, folder, actor):
        self._actor = actor
        self._file = open(folder / "record" / f"{actor}.jsonl", "a", buffering=1)
        self._lock = threading.Lock()

    def note(self, kind, **fields):
        line = json.dumps({"kind": kind, "actor": self._actor, "at_us": now_us(), **fields})
        with self._lock:
            self._file.write(line + "\n")
