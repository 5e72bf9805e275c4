# Bug 1510: a million changing servers collapsed the coordinators

**Open.** A million changing servers collapsed 16 coordinators once about 15,000 queries were put. That size has not been tried with the
present handling of overloads.

Found by the bench.

**How it showed.** They never recovered once about 15,000 of 50,000 queries were put.

**Cause.** It is probably that of [bug 1630](bug-1630-overload-feeds-itself.md).

**Fix.** That bug's. The run has not been repeated.

**Test.** None is small enough for CI. `testing/tools/machines` shows it with `--living --sources 1000000 --queries 50000`, seed 51006.
