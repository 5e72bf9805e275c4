# Bug 2533: a tolerance covered the only server that an aggregate selected

Shown on real processes by an independent test of alerts.

**How it showed.** One server had `pool="db"`. A restart of its agent paged `absent(conns{pool="db"})`, and `sum(conns{pool="db"}) or vector(0)` was usable at 0 for 300.

**Cause.** `Holders` passed over a term to which nobody had reported, and `tolerate 1 missing` allowed one of one.

**Fix.** Such a term lacks its last holder, if the formula could have a result without it. That holds for gauges too. What the other terms decide alone is still tolerated.

**Test.** `tolerance-of-the-only-member.test`.

**Cost.** An `absent` of one server is unknown while that server is dead, and no longer pages for it. `up == 0` does. A rule whose `unless on ()` reads only that server starts no page meanwhile, and is unknown.
