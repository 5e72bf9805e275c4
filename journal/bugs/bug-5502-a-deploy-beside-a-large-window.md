# Bug 5502: a deploy beside a large maintenance window stopped all answers

Found by an independent test of mass events.

**How it showed.** With 20,000 servers in one window, a deploy of 2,000 others, with a window each, left another site's sum bounded at 2 of 96 beats.

**Cause.** Each start or end of a window rebuilt and compared two maps of all the servers in all windows.

**Mend.** `Maintenance` updates only the sources of the windows that change. Commands have the same effects as before, so old logs replay alike.
A deploy token's start still counts the servers that such tokens have out, which are at most a tenth of the fleet.

**Test.** `FleetTest.aSmallWindowCostsTheSameBesideALargeOne`.

**Cost.** Two small indexes of the windows.
