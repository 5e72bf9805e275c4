"""The true value of each shape of series query, from its members' pages and its group's labels.

Each is the span that an interval must cover, or None if there is no value.
"""

import math
from collections import Counter

TOP = 3


def by_customer_of(pages):
    totals = Counter()
    for page in pages:
        totals.update(page.series["sessions"])
    return totals


def _sessions(pages):
    return [value for page in pages for value in page.series["sessions"].values()]


def _rates(pages, metric):
    totals = Counter()
    for page in pages:
        totals.update(page.rates[metric])
    return totals


def _point(value):
    return None if value is None else (value, value)


def _top(pages, _):
    totals = sorted(by_customer_of(pages).values(), reverse=True)
    return _point(min(totals[:TOP], default=None))


def _all_but_max(pages, _):
    sessions = _sessions(pages)
    return _point(sum(sessions) - max(sessions) if sessions else None)


def _share(pages, labels):
    totals = by_customer_of(pages)
    return _point(totals[labels["customer"]] / totals.total() if totals.total() else None)


def _error_share(pages, _):
    rates = _rates(pages, "requests_total")
    return _point(100 * rates["500"] / rates.total() if rates else None)


def _latency_rates(pages):
    return {float(edge): rate for edge, rate in _rates(pages, "latency_bucket").items()}


def latency_bucket(pages, _):
    """The whole bucket, since the real quantile may be anywhere in it."""
    rates = _latency_rates(pages)
    edges = [0, *sorted(rates)]
    for lower, upper in zip(edges, edges[1:]):
        if rates[upper] >= 0.9 * rates[edges[-1]] * (1 + 1e-9):
            is_on_edge = lower and rates[lower] >= 0.9 * rates[edges[-1]] * (1 - 1e-9)
            return _point(lower) if is_on_edge else (lower, upper)
    return None


def _latency(pages, _):
    """The number that Prometheus interpolates."""
    rates = _latency_rates(pages)
    rank = 0.9 * rates.get(math.inf, 0)
    lower, below = 0, 0
    for upper in sorted(rates) if rank else ():
        if rates[upper] >= rank:
            share = (rank - below) / (rates[upper] - below)
            return _point(lower if upper == math.inf else lower + share * (upper - lower))
        lower, below = upper, rates[upper]
    return None


SHAPES = {
    "total": lambda pages, _: _point(sum(_sessions(pages))),
    "by_customer": lambda pages, labels: _point(by_customer_of(pages)[labels["customer"]]),
    "max_by_site": lambda pages, _: _point(max(_sessions(pages), default=None)),
    "busy": lambda pages, _: _point(sum(value > 50 for value in _sessions(pages))),
    "top": _top,
    "busiest": lambda pages, _: _point(max(by_customer_of(pages).values(), default=None)),
    "all_but_max": _all_but_max,
    "share": _share,
    "error_share": _error_share,
    "latency": _latency,
}
