# Bug 2797: a page no longer named its dead servers after a new `for`

**Open.** After a change of an alert's `for` or `keep_firing_for`, its open pages no longer name dead servers in `servers`. The pages stay open. Look at `waiting_for`, or run `leeway query missing ID`.

Found on real processes by an independent test of the fix of [bug 2780](bug-2780-edit-of-a-wait-just-after-a-start.md).

**How it showed.** A page of `max(disk) > 90` named three servers, of which two were dead. After edits of its waits it named only the living one. The pages of groups whose server at fault was dead named nobody.

**Cause.** The catalog drops a page's names at any edit. `OpenRows` restores whom a row excuses, but not whom it names, and a ranking names only servers that report.

**Not tried.** `OpenRows` would have to follow `NameServers` too, and write the names back.

**Test.** `PagesEndOnEvidenceTest.aPageStillNamesADeadServerAfterNewWaits` is expected to fail.
