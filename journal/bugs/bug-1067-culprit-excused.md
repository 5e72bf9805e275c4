# Bug 1067: the first fix of 1060 excused the server at fault

Found by a test of the fixes of alerts, with real processes.

**How it showed.** A server made one side of an `or` fire, and was `over_limit` on the other, which had the same selector. It died, and its page was resolved. Also, a put of the same text still made a long-dead server hold a page.

**Cause.** [That fix](bug-1060-excused-forgotten.md) gave both terms one name, so a member that lacked either was excused of both. The name also kept the tests that a put can move. No release had it.

**Fix.** A member is excused only if it lacks the value of every term that selects it.

**Tests.** `ExcusesTest.aMemberThatGaveAnyOfItsValuesIsNotExcused` and `excused-of-an-early-alert.test`.

**Cost.** That of 1060.

**Attack.** An independent test reran the first cases, in which 14 pages ended and the culprit's stayed, and found nothing more.
