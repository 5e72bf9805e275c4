# Bug 5551: one dead server used up a query's transitions

Found by an independent test of a new user's first week.

**How it showed.** A tolerant sum was widened and usable at every beat, and `leeway history` printed that line 20 times. An outage of 15 s then had no line.

**Cause.** A transition compared `act_on`, which flips between `all` and `reported` while a dead server's range is near the bound.

**Mend.** Only whether there is an interval to act on is compared. Two transitions are also kept for a change of that, so a status that really flaps hides no outage.
A full rate of its own for usability was tried first. It doubled what a flapping query records, and failed the test of that limit.

**Tests.** `aStatusThatFlapsHidesNoOutage` and `aChangeOfTheIntervalToActOnIsNoTransition`, in `TimelineTest`.

**Cost.** Up to half as many transitions again for a query whose usability flaps all day.
