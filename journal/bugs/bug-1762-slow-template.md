# Bug 1762: one slow template stopped everyone's pages

Found by an independent test of the limits.

**How it showed.** Beside an alert with three nested loops in an annotation, another sent no page in 45 s.

**Cause.** Only calls and loops counted towards the limit, and the rows expired while a request was being filled in.

**Fix.** Actions, printed maps and patterns count too. Queries take turns, a request is closed after 250 ms of filling in, and a rule's labels are filled in once.

**Test.** `TemplateTest.workThatCallsFewFunctionsIsLimitedToo`.

**Cost.** A template that does much printing or matching may now be sent unfilled. The limit rose from 10,000 to 20,000 steps, since more is counted.
