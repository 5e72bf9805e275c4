# Bug 211: reads over HTTP went back in time

**How it showed.** A read at a coordinator that was 0.3 s behind gave an answer a beat older than the read before it. A restarted one gave the time at which the query was put.

**Cause.** A read returned whatever its coordinator had, and could not say what its client had seen.

**Fix.** A read waits for the last instant for which the query is due, since no coordinator can have answered a later one. The reply that there is no answer is stamped with that instant. With `after_us` or `Last-Event-ID` a read waits only for that. The libraries keep order themselves, so only their first read of a query waits. An instant between beats that another coordinator began counts only if this one has heard of it, so a plain client should send `after_us` after a fresh read.

**Cost.** A plain read that comes between a beat and its answer waits for that answer: up to 1.1 s when members are missing. It fails with a 503 if none comes in 3 s.

**Tests.** `ReadOrderTest`.
