from __future__ import annotations

import logging
import threading
import time
import unittest
from unittest import mock

from leeway import (
    Answer,
    BadRequest,
    Client,
    Deleted,
    Denied,
    Estimate,
    Notice,
    Query,
    Unavailable,
    Watch,
)

from .fake_coordinator import FakeCoordinator, answer, now_us

logging.getLogger("leeway").setLevel(logging.ERROR)

NO_QUORUM = 503, {"error": {"code": "no_quorum", "message": "no quorum"}}
REGISTERED = 200, {"id": "q", "query": "sum(x) within 1", "revision": 9}


class WithTwoCoordinators(unittest.TestCase):
    def setUp(self) -> None:
        self.first, self.second = FakeCoordinator(), FakeCoordinator()
        self.addCleanup(self.first.stop)
        self.addCleanup(self.second.stop)
        self.client = Client([self.first.address, self.second.address])


class RequestsTest(WithTwoCoordinators):
    def test_a_token_is_sent_and_its_refusal_is_not_retried(self) -> None:
        self.first.reply = 403, {"error": {"code": "forbidden", "message": "read only"}}
        client = Client([self.first.address, self.second.address], token="secret\n")

        with self.assertRaises(Denied):
            client.delete_query("q")

        self.assertEqual(self.first.authorization, "Bearer secret")
        self.assertEqual(self.second.keys, [])

    def test_a_long_read_has_time_left_beside_a_coordinator_that_hangs(self) -> None:
        self.first.paused = self.first.hangs_on_probes = True
        self.second.reply = 200, {"writes": [{"kind": "query", "name": "q"}]}
        client = Client([self.first.address, self.second.address], timeout_s=6)

        self.assertEqual(client.list_pending(), [("query", "q")])

    def test_a_url_that_is_too_long_is_not_sent_again(self) -> None:
        self.first.reply = self.second.reply = 414, {}

        with self.assertRaises(BadRequest):
            self.client.list_queries()

    def test_maintenance_is_started_and_its_window_returned(self) -> None:
        self.first.reply = 200, {"name": "w", "sources": ["s1"], "until_us": 7, "owner": "ci"}

        window = self.client.start_maintenance("w", 600, sources=["s1"])

        self.assertEqual((window.sources, window.until_us), (("s1",), 7))

    def test_an_extended_window_is_returned_with_its_new_end(self) -> None:
        self.first.reply = 200, {"name": "w", "sources": ["s1"], "until_us": 9, "owner": "ci"}

        self.assertEqual(self.client.extend_maintenance("w", 600).until_us, 9)

    def test_a_write_moves_past_a_paused_coordinator_under_the_same_key(self) -> None:
        self.first.paused = True
        self.second.reply = REGISTERED

        registered = self.client.put_query("q", "sum(x) within 1")

        self.assertEqual(registered, Query("q", "sum(x) within 1", 9))
        self.assertTrue(self.first.keys[0])
        self.assertEqual(self.first.keys[0], self.second.keys[0])

    def test_the_next_write_avoids_the_coordinator_that_failed_and_has_a_new_key(self) -> None:
        self.first.reply = NO_QUORUM

        self.client.delete_query("q")
        self.client.delete_query("q")

        self.assertEqual(len(self.first.keys), 1)
        self.assertEqual(len(set(self.second.keys)), 2)

    def test_a_stale_write_is_sent_again_with_the_latest_sequence(self) -> None:
        self.first.sequence = 7

        self.client.delete_query("q")

        self.assertEqual(self.first.keys, [self.first.keys[0]] * 2)
        self.assertEqual(self.second.keys, [])

    def test_a_busy_cluster_is_asked_again_when_it_says(self) -> None:
        self.first.busy_replies = 1
        began_s = time.monotonic()

        self.client.delete_query("q")

        self.assertGreaterEqual(time.monotonic() - began_s, 1)
        self.assertEqual(self.first.keys, [self.first.keys[0]] * 2)
        self.assertEqual(self.second.keys, [])

    def test_a_retry_that_the_timeout_cuts_short_still_says_when_to_try_again(self) -> None:
        """Bug 6950."""
        self.first.busy_replies = 1
        self.first.pauses_after_busy_replies = True
        self.second.paused = True

        with self.assertRaises(Unavailable) as caught:
            Client([self.first.address, self.second.address], timeout_s=2.5).delete_query("q")

        self.assertEqual(caught.exception.retry_after_s, 1)

    def test_a_write_that_stays_pending_says_so_though_another_coordinator_is_cut_off(self) -> None:
        self.first.reply = 503, {"error": {"code": "uncertain", "message": "saved", "pending": True}}
        self.second.reply = 503, {"error": {"code": "uncertain", "message": "no quorum"}}

        with self.assertRaises(Unavailable) as caught:
            Client([self.first.address, self.second.address], timeout_s=2).delete_query("q")

        self.assertTrue(caught.exception.pending)
        self.assertEqual(str(caught.exception), "saved")

    def test_a_refusal_is_final_and_says_where(self) -> None:
        self.first.reply = 400, {"error": {"code": "syntax", "message": "expected )", "column": 6}}

        with self.assertRaises(BadRequest) as caught:
            self.client.put_query("q", "sum(x")

        self.assertEqual(caught.exception.column, 6)
        self.assertEqual(self.second.keys, [])

    def test_giving_up_names_each_coordinator(self) -> None:
        self.first.stop()
        self.second.stop()

        with self.assertRaisesRegex(
            Unavailable, f"{self.first.address}.*\n.*{self.second.address}"
        ):
            Client([self.first.address, self.second.address], timeout_s=0.5).list_queries()

    def test_a_read_from_a_lagging_coordinator_does_not_go_back(self) -> None:
        self.first.reply = 200, answer("q", 200)
        self.second.reply = 200, answer("q", 100)
        before = self.client.answer("q")
        self.first.stop()

        self.assertEqual(self.client.answer("q"), before)
        self.assertEqual(before.bounded, (1, 2))

    def test_an_instant_is_upgraded_but_never_downgraded(self) -> None:
        statuses = []
        for status in "widened", "bounded", "widened":
            self.first.reply = 200, answer("q", 100, status)
            statuses.append(self.client.answer("q").status)

        self.assertEqual(statuses, ["widened", "bounded", "bounded"])

    def test_an_answer_to_a_question_expires_by_when_the_question_was_received(self) -> None:
        for life_s, status in (600, "bounded"), (0, "unavailable"):
            given = answer("q", 100, life_s=life_s)
            self.first.reply = 200, {"answer": given, "received_us": now_us()}

            self.assertEqual(self.client.ask("sum(load)").status, status)

    def test_a_read_that_has_expired_by_the_coordinators_clock_is_unavailable(self) -> None:
        self.first.reply = 200, answer("q", 100, life_s=0)

        expired = self.client.answer("q")

        self.assertEqual((expired.status, expired.interval), ("unavailable", None))


class WatchTest(WithTwoCoordinators):
    def test_an_id_that_no_query_can_have_is_refused(self) -> None:
        for bad in ("", "x" * 101, "a\nb"):
            with self.assertRaises(ValueError):
                self.client.watch(["a", bad])

    def test_moves_off_a_paused_coordinator_without_repeating_or_going_back(self) -> None:
        self.first.events += [("answer", answer("a", 200)), ("answer", answer("b", 200))]
        watch = self.watch()
        self.expect(watch, "a bounded 200", "b bounded 200")

        self.second.events.append(self.first.events[0])
        self.second.events += [("answer", answer("b", 100)), ("answer", answer("c", 300))]
        self.first.paused = True

        self.expect(watch, "c bounded 300")

    def test_passes_over_an_unhealthy_coordinator(self) -> None:
        self.first.healthy = False
        self.first.events.append(("answer", answer("a", 300, "widened")))
        self.second.events.append(("answer", answer("a", 200)))

        self.expect(self.watch(), "a bounded 200")

    @mock.patch("leeway._stream.StreamReader._silence_s", lambda *_: 60)
    def test_reads_on_from_an_unhealthy_coordinator_while_the_next_does_not_reply(self) -> None:
        self.first.events.append(("answer", answer("a", 100)))
        watch = self.watch()
        self.expect(watch, "a bounded 100")
        self.second.paused = True

        self.first.healthy = False
        while not self.second.keys:
            time.sleep(0.01)
        self.first.healthy = True
        self.first.events.append(("answer", answer("a", 200)))

        self.expect(watch, "a bounded 200")

    def test_moves_off_a_coordinator_that_stays_unhealthy(self) -> None:
        self.first.events.append(("answer", answer("a", 100)))
        self.second.events.append(("answer", answer("a", 200)))
        watch = self.watch()
        self.expect(watch, "a bounded 100")

        self.first.healthy = False

        self.expect(watch, "a bounded 200")

    def test_drops_a_notice_about_an_earlier_revision_than_its_answers(self) -> None:
        spike = {"query": "a", "source": "s", "from_us": 1, "until_us": 2}
        for coordinator in (self.first, self.second):
            coordinator.events += [
                ("answer", answer("a", 200)),
                ("notice", {**spike, "revision": 6, "lo": 1.5}),
                ("notice", {**spike, "revision": 7, "lo": 2.5}),
            ]
        watch = self.watch()
        self.expect(watch, "a bounded 200")
        self.assertEqual(getattr(next(watch), "lo", None), 2.5)

    @mock.patch("leeway._stream._STAY_S", 0.2)
    def test_moves_to_a_much_nearer_coordinator_and_repeats_no_notice(self) -> None:
        spike = "notice", {"query": "a", "source": "s", "from_us": 1, "until_us": 2, "lo": 7.5}
        self.first.round_trip_s = 0.35
        self.first.events.append(spike)
        self.second.events += [spike, ("answer", answer("a", 200))]
        watch = self.watch()
        self.assertIsInstance(next(watch), Notice)
        self.expect(watch, "a bounded 200")

        self.second.events.append(("notice", {**spike[1], "lo": 8.5}))
        self.assertEqual(next(watch), Notice("a", "s", 1, 2, 8.5, None))

    @mock.patch("leeway._stream._STAY_S", 0.2)
    @mock.patch("leeway._coordinators._PROBE_INTERVAL_S", 0.2)
    def test_returns_to_its_first_coordinator_once_that_is_healthy_again(self) -> None:
        self.first.healthy = False
        self.second.events.append(("answer", answer("a", 200)))
        watch = self.watch()
        self.expect(watch, "a bounded 200")

        self.first.events.append(("answer", answer("a", 300)))
        self.first.healthy = True

        self.expect(watch, "a bounded 300")

    def test_ends_once_its_token_is_refused(self) -> None:
        self.first.reply = 401, {"error": {"code": "unauthenticated", "message": "who?"}}
        self.second.stop()

        with self.assertRaises(Denied):
            next(self.watch())

    def test_ends_if_every_coordinator_finds_it_too_large(self) -> None:
        too_large = 413, {"error": {"code": "too_large", "message": "watch fewer"}}
        self.first.reply = self.second.reply = too_large
        watch = self.watch()
        patience = threading.Timer(10, watch.close)
        patience.start()
        self.addCleanup(patience.cancel)

        with self.assertRaises(BadRequest):
            next(watch)

    def test_outlasts_a_refusal_by_one_coordinator(self) -> None:
        self.first.reply = 401, {"error": {"code": "unauthenticated", "message": "who?"}}
        self.second.events.append(("answer", answer("a", 100)))

        self.expect(self.watch(), "a bounded 100")

    @mock.patch("leeway._coordinators._PROBE_INTERVAL_S", 0.01)
    def test_outlasts_a_time_in_which_no_thread_can_start(self) -> None:
        self.first.events.append(("answer", answer("a", 100)))
        watch = self.watch()
        self.expect(watch, "a bounded 100")

        with mock.patch("leeway._coordinators.threading") as threads:
            start = threads.Thread.return_value.start
            start.side_effect = RuntimeError("can't start new thread")
            while not start.called:
                time.sleep(0.01)
        self.first.events.append(("answer", answer("a", 200)))

        self.expect(watch, "a bounded 200")

    def test_shows_what_unhealthy_coordinators_say_when_there_is_no_other(self) -> None:
        for coordinator in self.first, self.second:
            coordinator.healthy = False
            coordinator.events.append(("answer", answer("a", 100, "widened")))

        self.expect(self.watch(), "a widened 100")

    def test_withdraws_an_answer_that_expires_while_no_coordinator_is_left(self) -> None:
        self.first.events.append(("answer", answer("a", 100, life_s=2)))
        watch = self.watch()
        self.expect(watch, "a bounded 100")

        self.first.stop()
        self.second.stop()

        self.expect(watch, "a unavailable 100")

    def test_an_answer_that_waited_for_the_consumer_is_not_taken_as_current(self) -> None:
        self.first.events.append(("answer", answer("a", 100, life_s=0.5)))
        watch = self.watch()

        time.sleep(0.5)

        self.expect(watch, "a unavailable 100")

    def test_an_answer_that_sat_in_a_buffer_is_not_taken_as_current(self) -> None:
        self.first.lag_us = 10_000_000
        self.first.events.append(("answer", answer("a", 100)))
        watch = self.watch()
        self.expect(watch, "a bounded 100")
        time.sleep(0.2)

        self.first.events.append(("answer", answer("a", 200, life_s=-7)))

        self.expect(watch, "a unavailable 200")

    def test_passes_on_only_estimates_that_follow_the_current_answer(self) -> None:
        self.first.events.append(("answer", answer("a", 100)))
        watch = self.watch()
        self.expect(watch, "a bounded 100")
        stale = {"query": "a", "at_us": 150, "answer_us": 50, "value": 1, "labels": {"x": "y"}}
        current = {"query": "a", "at_us": 160, "answer_us": 100, "value": 7.5}

        self.first.events += [("estimate", stale), ("estimate", current)]

        self.assertEqual(next(watch), Estimate("a", 160, 100, 7.5))

    def test_passes_on_notices_and_deletions(self) -> None:
        spike = {"query": "a", "source": "s", "from_us": 1, "until_us": 2, "lo": 7.5}
        self.first.events += [("novelty", {}), ("notice", spike)]
        watch = self.watch()
        self.assertEqual(next(watch), Notice("a", "s", 1, 2, 7.5, None))

        self.first.events.append(("deleted", {"query": "a"}))

        self.assertEqual(next(watch), Deleted("a"))

    def test_reads_a_ranking_of_a_whole_fleet_in_many_groups(self) -> None:
        ranked = {"source": "s" * 30, "lo": 1234.5, "hi": 1240.5, "best_rank": 1, "worst_rank": 2}
        group = {"labels": {}, "status": "bounded", "ranking": [ranked] * 60}
        self.first.events.append(("answer", {**answer("a", 100), "groups": [group] * 1000}))
        self.expect(self.watch(), "a bounded 100")

    def watch(self) -> Watch:
        watch = self.client.watch(["a", "b", "c"])
        watchdog = threading.Timer(20, watch.close)
        watchdog.start()
        self.addCleanup(watchdog.cancel)
        self.addCleanup(watch.close)
        return watch

    def expect(self, watch: Watch, *expected: str) -> None:
        for line in expected:
            event = next(watch)
            assert isinstance(event, Answer)
            self.assertEqual(f"{event.query} {event.status} {event.timestamp_us}", line)
