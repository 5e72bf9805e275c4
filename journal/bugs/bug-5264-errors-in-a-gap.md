# Bug 5264: errors in a short gap never counted in a long ratio

**Found by** an independent test of the connectors, beside Prometheus.

**Symptom.** One server of three failed its requests and its reads for 35 s. A rule on the hour's ratio stayed clear at 0, where Prometheus and an earlier release paged.

**Cause.** The rewrite's inner rate of two minutes bridges 24 s, and the hour's bridged 12 minutes. The steps that lacked the server were tolerated for good.

**Mend.** Each long rate has a second hidden query, which is the same rate by the agents' own windows. Where steps lacked something, the reported value is the greater of the two. [The design](../shares-and-eras.md) has the options.

**Cost.** Agents keep the long windows again, and each length of each side is a hidden query with three steps. `1 - good / all` goes by the steps, and can miss such errors, while traffic has just fallen by more than they add.
The agents' value is of no use while more servers than are tolerated have windows that are filling.

**Test.** `LongRatesTest.errorsThatAServerCountsWhileItCannotBeReadPage`.
