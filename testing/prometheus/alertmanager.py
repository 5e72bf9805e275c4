"""A real Alertmanager, and a record of when it had each alert."""

from __future__ import annotations

import json
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass
from typing import TYPE_CHECKING
from urllib.request import urlopen

if TYPE_CHECKING:
    from processes import Processes

PATIENCE_S = 90
POLL_S = 0.25


@dataclass
class Page:
    """One spell of one alert. Its labels are without those that name its sender and its query."""

    monitor: str
    labels: dict[str, str]
    summary: str
    link: str
    start_s: float
    end_s: float | None = None
    outlasts_silence: bool = False


class Alertmanager:
    def __init__(self, processes: Processes, port: int) -> None:
        self.address = f"127.0.0.1:{port}"
        self.pages: list[Page] = []
        self._active: dict[str, Page] = {}
        self._began_s = time.monotonic()
        config = processes.folder / "alertmanager.yml"
        config.write_text("route: {receiver: nobody}\nreceivers: [{name: nobody}]")
        processes.start(
            "alertmanager", "prometheus-alertmanager", f"--config.file={config}",
            f"--storage.path={processes.folder}/alertmanager", "--cluster.listen-address=",
            f"--web.listen-address={self.address}")

    def now_s(self) -> float:
        return round(time.monotonic() - self._began_s, 1)

    def active(self, monitor: str) -> list[str]:
        pages = self._active.values()
        return sorted(page.labels["alertname"] for page in pages if page.monitor == monitor)

    def mark_as_outlasting_silence(self, names: Collection[str]) -> None:
        for page in self._active.values():
            page.outlasts_silence = page.labels["alertname"] in names

    def follow(self, seconds: float) -> None:
        until_s = self.now_s() + seconds
        self.follow_until(lambda: self.now_s() >= until_s)

    def follow_until(self, condition: Callable[[], bool]) -> None:
        deadline_s = self.now_s() + PATIENCE_S
        while not condition():
            assert self.now_s() < deadline_s, list(self._active.values())
            time.sleep(POLL_S)
            self._poll()

    def _poll(self) -> None:
        with urlopen(f"http://{self.address}/api/v2/alerts", timeout=30) as reply:
            alerts = {alert["fingerprint"]: alert for alert in json.load(reply)}
        for ended in self._active.keys() - alerts.keys():
            self._active.pop(ended).end_s = self.now_s()
        for begun in alerts.keys() - self._active.keys():
            alert = alerts[begun]
            alert["labels"].pop("query", None)
            self._active[begun] = Page(
                alert["labels"].pop("monitor"), alert["labels"],
                alert["annotations"].get("summary", ""), alert["generatorURL"], self.now_s())
            self.pages.append(self._active[begun])
