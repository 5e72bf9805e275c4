# Bug 3223: admission does not count what the fallbacks of recorded names cost

Foreseen by the author of profiles, and shown in the simulation. It is open.

**How it showed.** 4,097 readers of different recorded names shared one expression, and all were bounded. A server with 9,000 names then joined. Each reader got an expression of its own, and some were no longer bounded.
The test writes to the catalog directly. That admission would accept them is from reading it: it prices only the form that a query has when it is put.

**Cause.** The catalog changes a reader's form, and knows nothing of costs.

**Options.** Admission could charge each reader the dearer of its two forms, which would refuse rules in every fleet for the sake of a rare one. Or only the servers that cannot list their names could be asked the fallback.

An agent with too many names could also list its largest families by their prefixes, so that few readers would change. But it would then count as a holder of every name with such a prefix, and its maintenance would excuse their `absent`.
That trades an unanswered query, which says so, for a lost page. None of the three was built.

**Test.** `ManyNamesTest.readersThatWereAdmittedAreAnsweredByTheirFallbacksToo`, which is expected to fail.

To reserve room for both forms in a ledger of their own would refuse only a reader whose `else` does not fit. But later queries could still take that room, unless they too were refused for it. That was not built either.

The marked test has more distinct fallbacks than an agent may evaluate, and all are admitted. So no rule of admission can pass it, and only a profile that still rules names out beyond 8,000 could. That changes what the catalog stores.
