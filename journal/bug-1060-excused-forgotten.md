# Bug 1060: a correction of its query made a long-dead server hold a page

Found by a tester of queries and alerts, with real processes.

**How it showed.** A server was dead before `max(temp{site="a"}) > 90 tolerate 2 missing` fired. One without labels joined, and the server at fault recovered. The page never ended, and waited for the dead one.

**Cause.** An episode excuses members by the name of what they lack, which was the text of the term's expression. A correction changes that text.

**Fix.** The name is the gauge, or else the selectors and windows without what a correction adds (`Term.subject`).

**Test.** `excused-through-a-correction.test`.

**Cost.** None. A put that moves a test from the agents to the roster still changes the name, and the excused then hold the page until they are heard or retired, which errs on the safe side.
