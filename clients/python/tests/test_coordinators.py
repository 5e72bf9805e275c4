from __future__ import annotations

import time
import unittest
from collections.abc import Callable
from unittest import mock

from leeway._coordinators import Coordinators

from .fake_coordinator import FakeCoordinator


# Longer than a test may wait, so only the probes that come early can happen.
@mock.patch("leeway._coordinators._PROBE_INTERVAL_S", 25.0)
class CoordinatorsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.first, self.second = FakeCoordinator(), FakeCoordinator()
        self.addCleanup(self.first.stop)
        self.addCleanup(self.second.stop)
        self.given = [self.first.address, self.second.address]
        self.coordinators = Coordinators(self.given, None, None)

    def test_one_slow_probe_does_not_change_the_order(self) -> None:
        self.first.round_trip_s = 0.35

        self.probe_until(self.are_measured)

        self.assertEqual(self.coordinators.in_order(), self.given)
        self.assertIsNone(self.coordinators.better_than(self.first.address))

    def test_a_coordinator_that_failed_is_probed_early_and_regains_its_place(self) -> None:
        self.probe_until(self.are_measured)

        self.coordinators.failed(self.first.address)
        self.assertEqual(self.coordinators.in_order()[0], self.second.address)

        self.probe_until(lambda: self.coordinators.in_order() == self.given)

    def are_measured(self) -> bool:
        return all(self.coordinators.round_trip_s(each) is not None for each in self.given)

    def probe_until(self, condition: Callable[[], bool]) -> None:
        deadline_s = time.monotonic() + 20
        while not condition():
            self.assertLess(time.monotonic(), deadline_s)
            self.coordinators.probe_if_due()
            time.sleep(0.01)
