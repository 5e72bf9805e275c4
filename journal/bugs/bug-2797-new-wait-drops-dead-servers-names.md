# Bug 2797: a page no longer named its dead servers after a new `for`

Found on real processes by an independent test of the fix of [bug 2780](bug-2780-edit-of-a-wait-just-after-a-start.md).

**How it showed.** A page of `max(disk) > 90` named three servers, of which two were dead. After edits of its waits it named only the living one. The pages of groups whose server at fault was dead named nobody.

**Cause.** The catalog drops a page's names at any edit. `OpenRows` restores whom a row excuses, but not whom it names, and a ranking names only servers that report.

**Fix.** The catalog keeps the rows, with their names, if only the waits change. See [bug 2730](bug-2730-new-wait-ends-dead-servers-page.md).

**Test.** `PagesEndOnEvidenceTest.aPageStillNamesADeadServerAfterNewWaits` failed before.
