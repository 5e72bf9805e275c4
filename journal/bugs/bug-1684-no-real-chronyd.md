# Bug 1684: no cluster has run on a real chronyd

**Closed.** No cluster had run on a real chronyd. `testing/clock/chrony.py` now runs one in CI: see [safe defaults](../safe-defaults.md#the-clock).

Found by a review of the documents and the journal. [covers-and-clocks](../covers-and-clocks.md) has what is known of it.

**Test.** No test stepped a real process's clock either. `testing/tools/stepped-clocks.py` now does, with faketime, and is not part of CI. In one run no bounded answer was wrong.
An agent's clock and a relay's each went to +0.5 s, -5 s, +1 h and back, which cost no answer. A lone coordinator's went 5 s back and then forwards, and answers were bounded again after about 30 and 45 s.

That chronyd runs with `-x`, so it measures the clock and never slews it. Slews are left to the simulation's `WrongRateTest`.
