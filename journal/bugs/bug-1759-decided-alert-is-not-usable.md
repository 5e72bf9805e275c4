# Bug 1759: the shipped `LeewayQueriesNotUsable` held for as long as a service had no errors

Found by an independent test of a team's first week.

**How it showed.** An alert on a share of errors was certainly clear, but had no value and so no `act_on`.

**Cause.** `leeway_usable_queries` counted only answers with an `act_on`.

**Fix.** It also counts the alerts that are firing or clear. The exit code of `leeway query get` still says whether there is a usable value.

**Test.** `VerdictsTest`.

**Cost.** The shipped rule no longer notices a decided alert whose value is too wide.
