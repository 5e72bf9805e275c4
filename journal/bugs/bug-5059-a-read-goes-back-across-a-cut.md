# Bug 5059: a plain read went back in time across a cut

**Found by** an independent test of regions.

**How it showed.** A query had `every 200ms`. A read inside a cut got an instant just after the beat, and the next read outside got that beat.

**Cause.** A read that cannot be recorded waits for the next beat, which every coordinator knows of. It took the first answer at or after that beat, and a later instant can be answered first.

**Fix.** It takes the last answer between the request and the beat, once the beat has been answered or overtaken.

**Cost.** A read that comes just before a beat which is overtaken waits for the next one.

**Test.** `FreshReadsTest`.
