# Bug 1659: a query could inherit a question's low priority

Found by a review of the documents and the journal.

**How it showed.** By reading, a query that was put while an equal question was kept had the question's share of relays and reports, until its zone failed over.

**Cause, fix and test.** Those of [bug 2049](bug-2049-alert-that-was-first-a-question.md), which showed it on real processes.
