# Bug 5406: a watch that got a 413 was sent again for ever

**Found by** an independent test of the clients.

**Symptom.** A watch of 62,000 long ids neither answered nor failed, and sent 670 MB in 30 s.

**Cause.** Both clients ended a watch only if its token was refused.

**Mend.** Any refusal that cannot pass ends it, once every coordinator has been tried. A 413, 414 or 431 is such a refusal even if it is not in the API's form.

**Cost.** A Java watch that grows too large ends as a whole.

**Test.** `WatchTest.endsIfEveryCoordinatorFindsItTooLarge`, `WatchTest.endsIfItGrowsTooLargeWhileAStreamIsOpen`, and in Python `test_ends_if_every_coordinator_finds_it_too_large`.
