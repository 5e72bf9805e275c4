import unittest

from leeway import Answer, ClusterStatus, History, Interval, Query, Ranked, Transitions
from leeway._latest import Held, LatestAnswers


def grouped(alert: str) -> Answer:
    ranking = [{"source": "a", "lo": 7, "hi": 8, "best_rank": 1, "worst_rank": 2}]
    group = {"labels": {"site": "ams"}, "status": "bounded", "lo": 7, "hi": 8, "ranking": ranking}
    whole = {"query": "q", "revision": 1, "status": "bounded", "alert": alert}
    return Answer.from_json({**whole, "groups": [{**group, "alert": alert}]})


class Queries(unittest.TestCase):
    def test_warnings_are_kept(self) -> None:
        body = {"id": "q", "query": "sum(m) within 1", "revision": 1}
        self.assertEqual(Query.from_json(body).warnings, ())
        self.assertEqual(Query.from_json({**body, "warnings": ["typo"]}).warnings, ("typo",))


class Past(unittest.TestCase):
    def test_a_mixed_summary_has_an_open_interval_and_a_usable_one(self) -> None:
        summary = {"answers": 9, "usable_answers": 4, "usable": {"lo": 1, "hi": 2}, "mixed": True}
        point = {"timestamp_us": 1, "expires_us": 2, "revision": 3, "status": "widened", "lo": 0,
                 "hi": "Infinity", "members": 5, "missing": 1, "summary": summary}
        history = History.from_json(
            {"answers": [point], "gaps": [{"from_us": 2, "until_us": 7}], "unanswered": ["c2"]})
        (read,) = history.answers
        self.assertEqual(read.interval, Interval(0, float("inf")))
        self.assertEqual(read.summary and read.summary.usable, Interval(1, 2))
        self.assertEqual((history.gaps, history.unanswered), (((2, 7),), ("c2",)))

    def test_a_transition_may_have_fields_of_a_later_version(self) -> None:
        one = {"query": "q", "timestamp_us": 1, "revision": 2, "coordinator": "c1", "members": 3,
               "missing": 1, "status": "widened", "missing_zones": ["ams"], "new": 1}
        found = Transitions.from_json({"transitions": [one], "cut": False, "unanswered": []})
        self.assertEqual(found.transitions[0].missing_zones, ("ams",))


class Cluster(unittest.TestCase):
    def test_a_process_says_why_it_is_not_safe_to_restart(self) -> None:
        relay = {"role": "relay", "name": "ams/a", "zone": "ams", "state": "up", "reason": "alone",
                 "safe_to_restart": False, "expires_us": {"zone_key": 7}}
        status = ClusterStatus.from_json({"coordinator": "c1", "healthy": True, "ready": True,
                                          "problems": [], "warnings": [], "processes": [relay]})
        (process,) = status.processes
        self.assertEqual((process.safe_to_restart, process.reason), (False, "alone"))


class GroupsAndAlerts(unittest.TestCase):
    def test_a_group_is_read_like_an_answer(self) -> None:
        (group,) = grouped("firing").groups
        self.assertEqual((group.labels, group.bounded), ({"site": "ams"}, Interval(7, 8)))
        self.assertEqual(group.ranking, (Ranked("a", Interval(7, 8), 1, 2),))

    def test_a_ranked_group_has_labels_and_what_was_reported(self) -> None:
        ends = {"lo": 7, "hi": 8}
        body = {"source": "x", "labels": {"app": "x"}, "best_rank": 1, "worst_rank": 2, **ends}
        ranked = Ranked.from_json({**body, "reported": ends})
        self.assertEqual((ranked.labels, ranked.reported), ({"app": "x"}, Interval(7, 8)))

    def test_an_expired_alert_is_unknown_and_has_no_groups(self) -> None:
        expired = grouped("clear").expired()
        self.assertEqual((expired.alert, expired.groups), ("unknown", ()))

    def test_a_decided_alert_replaces_an_unknown_one_for_the_same_instant(self) -> None:
        latest = LatestAnswers()
        for alert in ("unknown", "firing", "unknown"):
            latest.admit(Held(grouped(alert), float("inf")))
        self.assertEqual(latest.current("q").answer.alert, "firing")


class MissingMembers(unittest.TestCase):
    BODY = {"query": "q", "revision": 1, "status": "widened", "lo": 7, "hi": "Infinity"}

    def test_an_open_end_is_a_number(self) -> None:
        self.assertEqual(Answer.from_json(self.BODY).interval, Interval(7, float("inf")))

    def test_a_usable_answer_replaces_one_that_is_not_for_the_same_instant(self) -> None:
        rest = self.BODY | {"reported": {"lo": 7, "hi": 8}}
        latest = LatestAnswers()
        for body in (rest, rest | {"act_on": "reported"}, rest):
            latest.admit(Held(Answer.from_json(body), float("inf")))
        self.assertEqual(latest.current("q").answer.usable, Interval(7, 8))


class LateTest(unittest.TestCase):
    def test_an_answer_shows_a_lapse_beside_another_reason(self):
        body = {"query": "q", "revision": 1, "status": "widened", "reason": "too_wide"}
        self.assertFalse(Answer.from_json(body).late)
        self.assertTrue(Answer.from_json(body | {"late": True}).late)


class UnheardZonesTest(unittest.TestCase):
    def test_an_answer_names_them(self):
        body = {"query": "q", "revision": 1, "status": "widened", "unheard_zones": ["z1"]}
        self.assertEqual(Answer.from_json(body).unheard_zones, ("z1",))

    def test_one_that_has_heard_more_is_not_replaced_by_a_replay(self):
        body = {"query": "q", "revision": 1, "status": "widened", "timestamp_us": 5}
        latest = LatestAnswers()
        for zones in (["z1", "z2"], ["z1"], ["z1", "z2"]):
            latest.admit(Held(Answer.from_json(body | {"unheard_zones": zones}), float("inf")))
        self.assertEqual(latest.current("q").answer.unheard_zones, ("z1",))
