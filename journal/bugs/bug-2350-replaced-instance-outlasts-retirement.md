# Bug 2350: a page with a replaced `instance` outlasts its server's retirement

**Open.** If a rule replaces `instance`, neither retirement nor maintenance ends a server's page while another server at fault is dead. Put the new value in another label.

Found by an independent test of pages on real processes.

**Cause.** Such a page's labels do not say whose it is, so it might be the other dead server's. No fix has been tried.

**Test.** `PagesEndOnEvidenceTest.retiringAServerEndsItsPageThoughItsInstanceWasReplaced` is expected to fail.
