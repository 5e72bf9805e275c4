# Bug 518: a relay is sent the answers of queries that include its zone

This bug is open.

**How it shows.** Zone b's relay is sent the exact total of `sum(m)`, nearly all of which is zone a's. `RelayLearnsTest` shows it.

**Cause.** A plan's `Target` has a sum's total or a max's level, from which the relay sizes its sources' filters.

**Why dropping the field is no fix.** A sum's relay needs only the bound and its ratio to the total, but the total is their quotient. Even the bound alone is the total times a percentage that is easy to guess,
and so are the slacks of the rules. A member can stay silent under a max only if it is told a level that the max is above. Filters that told nothing would have to be sized from the zone's own values, which is another design of allocation.
Rounding them coarsely would hide the digits, and not the size, for more messages. Neither has been tried.
