# Bug 871: a retired server that returned without its gauge shrank a sum before the next beat

Found by the simulation.

**How it showed.** Seed 8702349 of `simulate --series` counted as known a server whose gauge was unknown. In a script, `sum(load) every 1s` was bounded without a server that the roster
of that instant still listed with the gauge. The interval held the sum of the values that there were, but the retirement acted up to a beat early, and the server was not named.

**Cause.** That of [740](bug-740-relabelled-between-beats.md). The relay's session has the next roster, in which the server has never had the gauge, while the instants before that beat go by the old one.
It needs a query that is read as series, an instant between beats, and a retirement and a new enrolment within one beat.

**Fix.** The rule of 740 now holds too for a member that has fewer gauges in the session than in the instant's roster.

**Test.** `UncountedServersTest.aRetiredServerThatReturnsWithoutItsGaugeIsMissingUntilTheNextBeat`.

**Cost.** That zone's members are missing from answers of series between beats, for less than a beat.

**Attack.** A review, by reading, looked at the other changes that a session can be ahead by. A gauge that is added makes nobody known who was not, and a changed limit is [allowed for](bug-207-forgotten-outliers.md).
