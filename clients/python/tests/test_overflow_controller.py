import unittest

from examples.overflow_controller import should_overflow
from leeway import Answer, Status


def decisions(status: Status, lo: float, hi: float) -> list[bool]:
    """What the controller decides at a capacity of 100, with overflow off and with it on."""
    answer = Answer.from_json({"query": "e", "revision": 1, "status": status, "lo": lo, "hi": hi})
    return [should_overflow(answer, 100, overflowing) for overflowing in (False, True)]


class OverflowControllerTest(unittest.TestCase):
    def test_acts_when_a_bounded_answer_leaves_no_doubt(self) -> None:
        self.assertEqual(decisions("bounded", 91, 92), [True, True])
        self.assertEqual(decisions("bounded", 78, 79), [False, False])

    def test_holds_while_the_interval_straddles_a_threshold(self) -> None:
        self.assertEqual(decisions("bounded", 89, 91), [False, True])
        self.assertEqual(decisions("bounded", 79, 81), [False, True])

    def test_holds_on_an_answer_that_is_not_bounded(self) -> None:
        self.assertEqual(decisions("widened", 95, 99), [False, True])
        self.assertEqual(decisions("widened", 1, 9), [False, True])

    def test_acts_on_those_that_reported_only_while_the_rest_are_tolerated(self) -> None:
        body = {"query": "e", "revision": 1, "status": "widened", "lo": 70, "hi": 200}
        body["reported"] = {"lo": 70, "hi": 71}
        tolerated = Answer.from_json(body | {"act_on": "reported"})

        self.assertFalse(should_overflow(tolerated, 100, overflowing=True))
        self.assertTrue(should_overflow(tolerated.expired(), 100, overflowing=True))
        self.assertTrue(should_overflow(Answer.from_json(body), 100, overflowing=True))
