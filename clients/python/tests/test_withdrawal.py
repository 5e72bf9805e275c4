"""When a watch withdraws answers, on a clock that only the test moves."""

from __future__ import annotations

import unittest
from unittest import mock

from leeway import Answer, Deleted, Watch
from leeway._latest import LatestAnswers, ServerTime

from .fake_coordinator import answer

LIFE_S = 3


class WithdrawalTest(unittest.TestCase):
    def setUp(self) -> None:
        self.now_s = 0.0
        for module in ("leeway._watch", "leeway._latest"):
            clock = mock.patch(f"{module}.local_s", lambda: self.now_s)
            clock.start()
            self.addCleanup(clock.stop)
        with mock.patch("leeway._watch.StreamReader") as reader:
            self.watch = Watch(mock.Mock(), LatestAnswers(), [])
        self.take_in = reader.call_args.args[2]

    def test_a_withdrawal_does_not_wait_for_other_queries_answers(self) -> None:
        self.arrive("old")
        self.assertEqual(self.take(), "old bounded")
        self.now_s = 2
        self.arrive("a", "b", "c")
        self.assertEqual(self.take(), "a bounded")

        self.now_s = 3

        self.assertEqual(self.take(), "old unavailable")
        self.assertEqual([self.take(), self.take()], ["b bounded", "c bounded"])

    def test_the_successor_of_an_expired_answer_does_not_wait_for_its_turn(self) -> None:
        self.arrive("old")
        self.take()
        self.now_s = 2
        self.arrive("a", "b", "old", "c")

        self.now_s = 3

        taken = [self.take() for _ in range(4)]
        self.assertEqual(taken, ["old bounded", "a bounded", "b bounded", "c bounded"])

    def test_the_deletion_of_an_expired_answers_query_comes_first_and_once(self) -> None:
        self.arrive("old")
        self.take()
        self.now_s = 2
        self.arrive("a")
        self.take_in("deleted", {"query": "old"}, ServerTime(0, 0))
        self.arrive("b")

        self.now_s = 3

        self.assertEqual(next(self.watch), Deleted("old"))
        self.assertEqual([self.take(), self.take()], ["a bounded", "b bounded"])

    def test_a_consumer_that_cannot_keep_up_hears_of_every_query(self) -> None:
        queries = [f"q{n}" for n in range(10)]
        heard = set()

        for _ in range(2 * len(queries)):
            self.arrive(*queries)
            heard.add(self.take())
            self.now_s += 2

        self.assertEqual(heard, {f"{query} bounded" for query in queries})

    def test_a_process_that_did_not_run_for_a_while_withdraws_as_it_resumes(self) -> None:
        """Its wait ends 0.3 s late, and no code of the client runs meanwhile."""

        def wait(timeout_s: float) -> None:
            self.now_s += timeout_s + (0.3 if self.now_s + timeout_s > LIFE_S - 0.01 else 0)

        self.arrive("a")
        self.take()

        with mock.patch.object(self.watch._changed, "wait", wait):
            self.assertEqual(self.take(), "a unavailable")

        self.assertLessEqual(self.now_s, LIFE_S + 0.31)

    def arrive(self, *queries: str) -> None:
        now_us = int(self.now_s * 1e6)
        for query in queries:
            data = answer(query, now_us) | {"expires_us": now_us + LIFE_S * 1_000_000}
            self.take_in("answer", data, ServerTime(0, 0))

    def take(self) -> str:
        event = next(self.watch)
        assert isinstance(event, Answer)
        return f"{event.query} {event.status}"
