# Bug 1302: what was known of a retired server of the inventory was forgotten

Found by a test of the operator's tools, with real processes.

**How it showed.** A listed server that is retired stays a missing member. One was last heard at 5,000, in a metric declared up to 1,000, and after its `retire_on_stop` the alert `max(m) > 2000` was clear over all.

Another had its own limit of 5,000, and lost it when the same inventory was loaded again. That load also took away the labels that only its agent had, so a sum by such a label was bounded without it.

**Cause.** Marks of outliers were kept, read and saved only for enrolled sources. And a load took a retired source's extra labels for a change, and replaced its entry with the inventory's bare one.

**Fix.** Marks last for as long as their source is on the roster, and a narrowed range marks a retired one too. When it enrols again it loses only the marks that no report would clear. A load changes only the labels that the inventory gives or gave.

**Test.** Three cases of `OutlierTest`, whose names have the inventory in them, failed before.

**Cost.** A query stays open on one side while such a server is away. To be rid of a retired server's own labels and limits, take it out of the inventory and put it back.

**The first case again.** All three queries stayed widened, and both alerts unknown, through the stop and the second load.

**Attack.** An independent test found [bug 1310](bug-1310-moved-server-kept-out.md). It also showed that a listed server which enrols anew starts afresh in its series: one whose exporter then failed was assumed to be in range, or was no member for a declared metric until its first series.
That is as for any server that was retired, and is what makes a retirement the way to drop a metric or a mark. Restart a listed server in maintenance, and not with `retire_on_stop`.
