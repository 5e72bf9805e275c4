# Bug 1721: one question stopped every coordinator, at every start

Found by an independent test of the limits.

**How it showed.** A question with `allow partial windows`, and lists that just fitted an agent's limit, made all coordinators exit.

**Cause.** The term that counts partial windows was a few bytes longer than the query's own, and nothing checked it. Opening it threw after the question was in the log.

**Fix.** `Expression` checks every term as an agent would be sent it, so a new query is refused and a stored one is unanswerable. `TermRegistry` also contains any exception from opening a query's groups and terms, and the answer is then `internal_error`. No known input reaches that guard, and it has no test. Pricing a query is still outside it.

**Test.** `QueriesAtTheirLimitsTest`.

**Cost.** Each term is encoded once more when a query is compiled. That was not timed.
