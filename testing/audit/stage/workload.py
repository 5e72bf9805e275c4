"""The servers and the queries. A query is a dict, so that checking it needs no parser."""

ZONES = ["z1", "z2", "z3", "z4"]
SERVERS_IN_ZONE = 75
SPARES_IN_ZONE = 3
RACKS = 5
POOLS = 12
METRICS = {
    "load": {"unit": "x", "min": 50, "max": 10_000, "resolution": 0.1},
    "errors": {"unit": "%", "min": 0, "max": 100, "resolution": 0.01},
    "temperature": {"unit": "C", "min": -50, "max": 100, "resolution": 0.01},
    "phase": {"unit": "ms", "min": -100, "max": 100, "resolution": 0.01},
}
SETTINGS = {"lease_ms": 2000, "retire_after_ms": 0, "estimate_budget": 30}
# A third of the servers declare these. Their values reach them, and pass them only when pinned.
OWN_LIMITS = {"load": 9_000, "errors": 90, "temperature": 95}
KINDS = ["sum", "avg", "max", "min", "quantile", "count", "topk", "bottomk", "ratio"]
_MIDDLE = {"load": 2000, "errors": 1, "temperature": 10}
_ABSOLUTE_BOUND = {"load": 60, "errors": 0.5, "temperature": 1}


def _of_load(kind, within, **more):
    query = {"kind": kind, "metric": "load", "where": [], "within": within, "relative": True}
    return query | more


_SIGNS = {"percent": "%", "count": ""}
_A_FEW = {"count": 3}
FIXED_QUERIES = {
    "roomy-sum": _of_load("sum", 4, tolerate=_A_FEW),
    "sum-by-site": _of_load("sum", 2, by="site", tolerate={"percent": 2}),
    "sum-without-estimates": _of_load("sum", 0.2, without_estimates=True),
    "overload": _of_load("max", 2, alert_above=20_000),
    # A missing member leaves each of these open, and the others decide it.
    "clear-over-reported": _of_load("max", 2, alert_above=9_500, tolerate=_A_FEW),
    "firing-over-reported": _of_load("min", 20, alert_above=60, tolerate=_A_FEW),
}
EMPTY_ALERTS = {
    "misspelt-label": _of_load("sum", 1, alert_above=5, where=[["regoin", "=", "x"]]),
    "misspelt-value": _of_load("sum", 1, alert_above=-5, where=[["site", "=", "z9"]]),
}


def limits():
    return dict.fromkeys(list(servers())[::3], OWN_LIMITS)


def servers(spare=False):
    """The labels of each server. Spares join during the run."""
    first, count = (SERVERS_IN_ZONE, SPARES_IN_ZONE) if spare else (0, SERVERS_IN_ZONE)
    return {
        f"{zone}-{n}": {"site": zone, "rack": f"{zone}r{n % RACKS}", "pool": f"p{n % POOLS}"}
        for zone in ZONES
        for n in range(first, first + count)
    }


def daemons():
    """The labels of each real daemon. They have none of the gauges above."""
    return {
        f"{zone}-d{n}": {"site": zone, "rack": f"{zone}d", "pool": "daemons"}
        for zone in ZONES
        for n in range(2)
    }


def random_query(dice):
    kind = dice.choice(KINDS + ["sum", "max"])
    metric = "errors" if kind == "ratio" else dice.choice(list(_MIDDLE))
    query = {"kind": kind, "metric": metric, "where": random_selector(dice)}
    if kind == "quantile":
        query["percent"] = dice.choice([10, 50, 90, 99])
    elif kind == "count":
        query["above"] = _MIDDLE[metric]
    elif kind in ("topk", "bottomk"):
        query["k"] = dice.choice([1, 3, 5])
    elif kind == "ratio":
        query["divisor"] = "load"
    elif kind == "avg" and dice.random() < 0.6:
        query["alert_above"] = _MIDDLE[metric]
    if dice.random() < 0.15:
        query["by"] = "site"
    if dice.random() < 0.04:
        query["every_ms"] = 900
    return with_new_bound(query, dice)


def tolerant_query(dice):
    """With a bound that noise alone seldom defeats, so that it is expected to stay usable."""
    query = random_query(dice)
    while query["metric"] == "errors" and query["kind"] != "ratio":
        query = random_query(dice)
    query.pop("every_ms", None)
    tolerate = dice.choice([{"count": 1}, _A_FEW, {"percent": 5}, {"percent": 1, "count": 2}])
    return query | {"within": round(query["within"] * 3, 5), "tolerate": tolerate}


def without_intruders(query):
    """An intruder's agent that has the query's gauge is a member. So it has a rack of its own, and
    must cost nothing to the queries that leave that out."""
    if "text" in query:
        return query
    return query | {"where": [*query["where"], ["rack", "=~", "z.*"]]}


def each_server(metric, within, where=()):
    """One group a server, so that no server's answer can hide another's."""
    query = {"kind": "sum", "metric": metric, "where": list(where), "by": "id"}
    return {**query, "within": within, "relative": False}


def with_new_bound(query, dice):
    scale = dice.uniform(0.3, 3)
    kind, metric = query["kind"], query["metric"]
    if kind == "ratio" or (metric == "load" and kind != "count" and dice.random() < 0.6):
        percent = scale * (20 if kind == "ratio" else 1)
        return {**query, "within": round(percent, 5), "relative": True}
    amount = 2 if kind == "count" else _ABSOLUTE_BOUND[metric] * (10 if kind == "sum" else 1)
    return {**query, "within": round(amount * scale, 5), "relative": False}


def body_of(query):
    """A query of series has its text. The rest are written from their parts."""
    metadata = {name: query[name] for name in ("labels", "annotations") if name in query}
    return {"query": query.get("text") or _text_of(query), **metadata}


def selector_of(where):
    return ",".join(f'{label}{test}"{value}"' for label, test, value in where)


def _text_of(query):
    selector = selector_of(query["where"])
    by = f" by ({query['by']})" if "by" in query else ""
    kind, operand = query["kind"], f"{query['metric']}{{{selector}}}"
    if kind == "ratio":
        text = f"sum{by}({operand}) / sum{by}({query['divisor']}{{{selector}}})"
    elif kind == "quantile":
        text = f"quantile{by}({query['percent'] / 100}, {operand})"
    elif kind == "count":
        text = f"count{by}({operand} > {query['above']})"
    elif "k" in query:
        text = f"{kind}{by}({query['k']}, {operand})"
    else:
        text = f"{kind}{by}({operand})"
    if "alert_above" in query:
        text += f" > {query['alert_above']}"
    text += f" within {query['within']}{'%' if query['relative'] else ''}"
    if "every_ms" in query:
        text += f" every {query['every_ms']}ms"
    if "tolerate" in query:
        amounts = (f"{n}{_SIGNS[unit]}" for unit, n in query["tolerate"].items())
        text += f" tolerate {' or '.join(amounts)} missing"
    return text + (" without estimates" if "without_estimates" in query else "")


def random_selector(dice):
    zone, other = dice.sample(ZONES, 2)
    pool = f"p{dice.randrange(POOLS)}"
    rack = [["rack", "=", f"{zone}r{dice.randrange(RACKS)}"]]
    return dice.choice(
        [
            [],
            rack,
            rack,
            [["site", "=", zone]],
            [["pool", "=", pool]],
            [["site", "=~", f"{zone}|{other}"], ["pool", "!=", pool]],
            [["rack", "!~", ".*r[0-2]"]],
        ]
    )
