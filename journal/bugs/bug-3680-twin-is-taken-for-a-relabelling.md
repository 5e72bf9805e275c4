# Bug 3680: for one beat after a failover, a twin was taken for a relabelling

**How it showed.** `RelabellingTest.twinsStayMissingUnderBothTheirLabelsThroughAFailover` failed. At the new relay's first beat, a query of the twin's labels was rightly unavailable,
but said `not_enrolled` with none missing. The change that brought this out was not looked for.

**Cause.** A relay listed a run as a twin only once it had heard both runs overlap. The doubt that it inherits from the other relay counted only for the recorded run.

**Fix.** `HeardRuns` lists a joining run as a twin while its id is doubted.

**Cost.** A true relabelling within that time is called `duplicate_source`, as its record already was.
