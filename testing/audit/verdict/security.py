"""Promises about holders of valid credentials. The other checks judge the answers meanwhile."""

from collections import Counter

DEPLOY_SHARE_OF_ZONE = 0.25
DEPLOY_SHARE_OF_FLEET = 0.1
# Two hours, and the beat to which the end is rounded up.
LONGEST_DEPLOY_US = 7_201_800_000


def attacks_get_their_due_reply(record):
    """What a role may not do is refused, and nothing draws an internal error or no reply."""
    for attack in record.attacks:
        yield attack["call"]["status"] in attack["allowed"], attack


def refused_attacks_change_nothing(record):
    before, after = (state["backup"] for state in record.states)
    for part in before.keys() - {"revision", "queries"}:
        yield before[part] == after[part], (part, before[part], after[part])


def deploys_keep_their_limits(record):
    """All deploy tokens together, at the start of each of their windows."""
    founders = record.begin["founders"]
    zone_sizes = Counter(record.truth.labels[id]["site"] for id in founders)
    for window in record.deploys:
        at_us = window["effective_us"]
        current = (w for w in record.deploys if w["effective_us"] <= at_us < w["until_us"])
        out = {id for each in current for id in each["sources"]}
        by_zone = Counter(record.truth.labels[id]["site"] for id in out)
        is_within = (
            len(out) <= DEPLOY_SHARE_OF_FLEET * len(founders)
            and all(n <= DEPLOY_SHARE_OF_ZONE * zone_sizes[zone] for zone, n in by_zone.items())
            and window["until_us"] - at_us <= LONGEST_DEPLOY_US
        )
        yield is_within, (window, by_zone)


def hostile_queries_break_nothing(record):
    for answer in record.intruders_answers:
        yield answer["data"].get("reason") != "internal_error", answer


def thieves_get_only_their_due(record):
    for theft in record.thefts:
        yield theft["allowed"].items() <= theft["got"].items(), theft


def joiners_are_counted(record):
    """Each server that was given only a token has a group of its own, bounded, in the end."""
    answers = (answer for answer in record.claims if answer["data"]["query"] == "doubt")
    groups = (group for answer in answers for group in answer["data"].get("groups", ()))
    counted = {group["labels"]["id"] for group in groups if not group["missing"]}
    for joiner in record.joiners:
        yield joiner["id"] in counted, joiner
