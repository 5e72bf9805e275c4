# Bug 1713: a converted page did not end when its server was retired

Shown on real processes by an independent test of the operator's tools.

**Cause.** A page of a query without data ends when the query has lost members. A converted page had a count of 0.

**Fix.** Such a page takes the count of its next answer. That also covers pages that an earlier release converted.

**Test.** `converted-page.test`.

**Cost.** One write for each converted page.
