# A selector that matches nothing

## The problem

`sum(m{regoin="x"}) > 5` was accepted without a word, and answered 0, bounded, clear. All three are true of an empty set,
and the alert could never fire.

## What was chosen

| option | outcome |
| --- | --- |
| refuse the query | No. Queries are often registered before their sources enrol, and a restore must accept them. |
| store a warning at the put | No. It would outlive the enrolment that mends it, and miss the retirement that causes it. |
| put warnings in every answer | No. Answers are the hot path, and already say `members: 0`. |
| **work warnings out whenever a query is put, read, listed or explained** | Chosen. |

The options were weighed by argument, and not measured.

`LabelWarnings` counts the roster's labels and values, and moves to a new roster by reading only the zones that changed.
Its memory follows the fleet, and nothing that a client sends is kept. It runs on a worker thread, so a long list delays no
beat. One request may compare 100,000 words in search of near misses, and later warnings in it make no suggestion.

The sum of no members is still 0 and bounded, because that is true. Only the alert changes: it is `unknown`. For a ratio
the rule is that the numerator has no member in *any* group. If each group were judged alone, "the share of canary traffic by
site" could never be clear while one site had no canary.

    mvn -Dquick test -Dtest='LabelWarningsTest,QueryScriptsTest' -Dsurefire.failIfNoSpecifiedTests=false
