# Bug 1770: a relay recalled a healthy value from before the page

Found by an independent test of alerts and pages.

**How it showed.** After a fresh read, a server died at fault, and its alert cleared.

**Cause.** Making way for a report decoded the very entry that it was replacing. Nothing freed that copy, and it was recalled once there was no room for newer ones.

**Fix.** The entry is emptied first.

**Test.** `TrueTalliesTest.aValueThatFindsNoRoomIsNotReplacedByAnOlderOne`.

**Cost.** None.
