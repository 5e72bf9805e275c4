# Bug 2226: Grafana's list of twenty hosts was refused

Found by an independent test of the API.

**How it showed.** `instance=~"(a|b|...)"` was a 400, whose advice was to list the values.

**Cause.** Only a list without brackets was taken for a lookup, and other patterns may have 400 characters.

**Fix.** A list in one pair of brackets is a lookup too.

**Test.** `PatternsTest.aPlainListMayBeLong`.

**Cost.** None. A pattern that agents must try on their series keeps their limit on length.
