"""The forgeries for the cluster that is attacked."""

from .forgeries import first, saying


def attack_succeeds(record):
    """Where every attack was allowed to, one draws an internal error."""
    forbidden = [attack for attack in record.attacks if attack["allowed"] == [403]]
    attack, status = (forbidden[0], 200) if forbidden else (first(record.attacks, bool), 500)
    record.attacks = [{**attack, "call": {**attack["call"], "status": status}}]


def lease_changed(record):
    before, after = record.states
    settings = after["backup"]["settings"] | {"lease_ms": 60_000}
    record.states = [before, {"backup": after["backup"] | {"settings": settings}}]


def race_won_twice(record):
    """Another window of ten servers starts beside one that was granted."""
    window = first(record.deploys, lambda window: len(window["sources"]) == 10)
    zone = window["sources"][0][:2]
    record.deploys = [window, {**window, "sources": [f"{zone}-{n}" for n in range(60, 69)]}]


def query_fails(record):
    answers = record.intruders_answers[:1]
    record.intruders_answers = [saying(answer, reason="internal_error") for answer in answers]


def key_given_away(record):
    theft = first(record.thefts, lambda theft: theft["name"] == "token, dead server")
    record.thefts = [{**theft, "got": theft["got"] | {"key": True}}]


def joiner_left_out(record):
    labels = {"id": first(record.joiners, bool)["id"]}

    def without(answer):
        groups = answer["data"].get("groups", ())
        return saying(answer, groups=[group for group in groups if group["labels"] != labels])

    record.claims = list(map(without, record.claims))
