# Bug 2650: after a maintenance, one token's excess made another's alert `over_limit`

Found by an independent test of the fix of [bug 2481](bug-2481-rule-charged-to-a-token-of-other-servers.md), with real processes. It was never released.

**How it showed.** One token's queries with windows overfilled the report of a zone's only server. Eight seconds after that server's maintenance was ended, another token's alert was still `over_limit`, in three runs of three. It recovered a beat later. Without the maintenance it stayed bounded.

**Cause.** A window that only servers in maintenance evaluate is charged to no token, so all such windows have one share. `Charges` did not list them, and so saw no change when a token came to need one.

**Fix.** It lists them, with no token.

**Test.** `SharedAggregateTest.aWindowThatFilledInMaintenancePassesToItsTokenWhenThatEnds` failed before.

**Cost.** Four orders to such a server at each end of its maintenance.
