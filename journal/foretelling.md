# A command does what it foretold, and removes only what it is asked to

## The problem

A trial of the commands found that `apply --prune --dry-run` exited with 0 where the real run was refused, and that `keys zone` dropped pins. Each command that writes was then read for the same two faults.

| command | fault | now |
| --- | --- | --- |
| `apply --dry-run` | It skipped the guard against files that are cut short. | It has the same guard and exit code. |
| `apply --dry-run` | It never asked the cluster, so it promised queries with too many groups, or with no room. | Each changed query goes to `POST /v1/queries/{id}/check`. |
| `apply --prune-metrics` | It made every other change, and then stopped at a metric that was still used. | Both runs refuse before any change. |
| `query add` | A new text dropped the alert's labels, so its pages went to another route. | It keeps them. The API's `PUT` still replaces the whole query. |
| `metric add` | A new range dropped the unit. | It keeps it. |
| `keys zone`, `keys hosts` | They dropped pins and hosts. | See [safe defaults](safe-defaults.md#pins). |
| `maintenance start` | Repeating it was the only way to extend a window, and dropped relabelled servers. | [`maintenance extend`](bugs/bug-2342-repeated-window-selects-anew.md). |

## Asking the cluster

| option | why not |
| --- | --- |
| `explain` for each query | It surveys every relay, and refuses a query whose bound alone changes, which a put admits. |
| `PUT` with `dry_run=true` | An earlier coordinator ignores the parameter, and would write. |
| apply the plan to a copy of the catalog | It alone is exact, but any `read` token could have a coordinator copy its catalog. |
| **a request of its own, through the code that admits a put** | Chosen. |

Each query is tried alone and before any deletion, so a dry run cannot tell that many together lack room. A query of a metric that the same file declares is not tried, nor is the token's right to write.

## Answers that expired at every beat

The same trial cut a coordinator off from the catalog. It held each answer until the 1.1 s deadline in case the catalog came back, which left 0.1 s before the last one expired. A client [may be 0.4 s early](client-expiry.md), so a far one withdrew every answer.
Making clients less early was rejected: half a round trip is really gone, and they cannot tell which half. The wait only spares clients an unconfirmed answer, so a query whose last answer was unconfirmed is now answered when its evidence is due, at 0.55 s.
A confirmation that comes later still improves it. The first beat of an outage still waits, and may be withdrawn early once.
