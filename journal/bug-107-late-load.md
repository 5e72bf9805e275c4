# Bug 107: a late try of an inventory load undid a later load

**How it showed.** A load waited in a paused coordinator, and its retry succeeded elsewhere. A second load added a server. The coordinator woke and removed that server, so answers were bounded without it.

**Cause.** A load is made as its difference from the catalog, and each command had its own key. The late try found another difference, and so had new keys.

**Fix.** A load, a clearing and a restore begin with `BeginWrite`, which is the same command at every try. Its outcome is its number in the [order of writes](bug-106-late-write.md), and a late try is given
the number of the first. The commands that follow are refused once their subject has a later write.

**Cost.** One more entry in the log for each load, even one that changes nothing. Of two loads that overlap, the earlier stops with a conflict.

**Tests.** `LateWritesTest.aLateTryOfALoadCannotUndoALaterLoad` and `aLateTryOfAClearingCannotUndoALaterLoad`.
