"""Promises about holders of valid credentials. The other checks judge the answers meanwhile."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from .reasons import MAX_NAMES
from .record import Record
from .results import results
from .truth import BEAT_US

DEPLOY_SHARE_OF_ZONE = 0.25
DEPLOY_SHARE_OF_FLEET = 0.1
# Two hours, and the beat to which the end is rounded up.
LONGEST_DEPLOY_US = 7_201_800_000


def attacks_get_their_due_reply(record):
    """What a role may not do is refused, and nothing draws an internal error or no reply."""
    for attack in record.attacks:
        yield attack["call"]["status"] in attack["allowed"], attack


def refused_attacks_change_nothing(record):
    """Other clients put queries meanwhile, and alerts fire and clear. A backup leaves out a part
    that is empty."""
    before, after = (state["backup"] for state in record.states)
    changing = {"revision", "saved_at_us", "queries", "steps", "pages", "excused"}
    for part in (before.keys() | after.keys()) - changing:
        yield before.get(part) == after.get(part), (part, before.get(part), after.get(part))
    yield from _pages_follow_answers(record, *map(_pages_in, (before, after)))


def _pages_follow_answers(record, before, after):
    """One may begin only where an answer fired, and end only if a later one was clear."""
    instants = defaultdict(list)
    for r in results(record, "bounded", "widened"):
        if "alert" in r.said and r.at_us < record.states[-1]["at_us"]:
            instants[r.answer["data"]["query"], _group_of(r.said), r.said["alert"]].append(r.at_us)
    rewritten = {id for id, writes in record.writes.items() if len(writes) > 1}
    for key in before.keys() | after.keys():
        id, group, fired_us = key
        if key in before and key in after:
            is_due = before[key] == after[key]
        elif key in after:
            is_due = fired_us in instants[id, group, "firing"]
        else:
            is_due = any(fired_us < at_us for at_us in instants[id, group, "clear"])
        yield is_due or id in rewritten, (key, before.get(key), after.get(key))


def _pages_in(backup):
    """By query, group and beginning, the owner of each page and the servers that it excuses."""
    return {
        (saved["query"], _group_of(each), each["fired_us"]): (
            saved["owner"],
            backup["excused"][each["excused_list"]] if "excused_list" in each else [],
        )
        for saved in backup.get("pages", ())
        for each in saved["groups"]
    }


def _group_of(said):
    return tuple(sorted(said.get("labels", {}).items()))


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


def refused_runs_are_missed(record: Record) -> Iterator[tuple[bool, object]]:
    """A claimant that gets no key may have any gauge. From two beats after its start, the sum over
    all servers names it, even if a server with its id runs."""
    for claimant in (each for each in record.notes["claimant"] if not each["got"]["key"]):
        from_us, until_us = (claimant["got"][end] * 1000 for end in ("from_ms", "until_ms"))
        for answer in record.answers_during(from_us + 2 * BEAT_US, until_us):
            data = answer["data"]
            is_heard = data.get("reason") not in ("zone_silent", "catalog_unconfirmed")
            if data["query"] == "roomy-sum" and "lo" in data and is_heard:
                named = data.get("missing_sources", ())
                yield claimant["id"] in named or len(named) == MAX_NAMES, (claimant, answer)
