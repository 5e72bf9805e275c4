# Bug 1306: the simulation's judge miscounted the members of an alert that lists offenders

Found by the simulation, seed 4002097 with `--hardship FROZEN_CLOCKS,DELETED_METRICS,LARGE_ZONES`.

This was a fault of the judge, and not of Leeway.

**How it showed.** `sum by (id) (egress) > 1500` was put while its metric was not declared, so it stayed a query of series, and agents judged its condition. Each group of the answer had its server's true value, and the query's 77 members. The judge wanted one.

**Cause.** Such an answer lists only the offenders, which share the members of the whole query. `GaugesAsSeries` took every group for one of servers.

**Fix.** It holds an offender's count of members to the true count of the whole query, exactly. Values and alerts are judged as before.

**Test.** That seed failed before, and is now in `HardshipTest`.
