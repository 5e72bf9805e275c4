"""What each server's series were, by the definitions in docs/series.md."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from functools import cached_property

WINDOW_US = 5_000_000


class Page:
    """All the series that one call handed to an agent. A failed read has none."""

    def __init__(self, text, sampled_us, previous):
        self.sampled_us, self.previous = sampled_us, previous
        self.has_failed = text == "failed"
        self.series = defaultdict(dict)
        for entry in [] if self.has_failed else text.split(","):
            name, value = entry.split("=")
            metric, label = name.split(":")
            self.series[metric][label] = int(value)

    @cached_property
    def rates(self):
        """By metric and label: the rise since the sample that is nearest to the window's start."""
        pages = [self]
        while pages[-1].previous and self._is_nearer(pages[-1].previous, pages[-1]):
            pages.append(pages[-1].previous)
        covered_s = (self.sampled_us - pages[-1].sampled_us) / 1e6
        rates = defaultdict(lambda: defaultdict(float))
        for later, earlier in zip(pages, pages[1:]):
            for metric in ("requests_total", "latency_bucket"):
                for label, value in later.series[metric].items():
                    before = earlier.series[metric][label]
                    rise = value - before if value >= before else value
                    rates[metric][label] += rise / covered_s
        return rates

    def _is_nearer(self, page, other):
        start_us = self.sampled_us - WINDOW_US
        return abs(page.sampled_us - start_us) < abs(other.sampled_us - start_us)


class Pages:
    """One server's, through all its agent's runs."""

    def __init__(self):
        self._before_us, self._after_us, self._pages = [0], [0], [Page("failed", 0, None)]
        self._last_good = None

    def add(self, before_us, after_us, text):
        page = Page(text, before_us, self._last_good)
        self._last_good = self._last_good if page.has_failed else page
        self._before_us.append(before_us)
        self._after_us.append(after_us)
        self._pages.append(page)

    def stop(self, before_us, after_us):
        self._last_good = None
        self.add(before_us, after_us, "failed")

    def held(self, at_us):
        """The latest, and the one before too if that was being replaced at the very instant."""
        first = bisect_left(self._after_us, at_us) - 1
        return self._pages[first : bisect_right(self._before_us, at_us)]


def read_pages(folder):
    pages = defaultdict(Pages)
    for path in folder.glob("*.values"):
        for id, what, before_us, after_us, text in map(str.split, path.read_text().splitlines()):
            if what == "page":
                pages[id].add(int(before_us), int(after_us), text)
            elif what == "stop":
                pages[id].stop(int(before_us), int(after_us))
    return pages
