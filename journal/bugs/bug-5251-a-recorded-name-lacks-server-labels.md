# Bug 5251: a recorded name lost its servers' labels

Found by an independent comparison with Prometheus.

**How it showed.** For a rule of `load / cores`, `NAME{site="lon"}` was an empty success, and `{site!="lon"}` gave every server.

**Cause.** An answer names a series' server, and leaves out that server's labels. Questions add them from the roster, and recorded names did not.

**Mend.** They are added before the selector is tested. Peers filter their rows only by the labels that a row has.

**Test.** `RecordedNamesTest.aServersSeriesHasItsLabels`.

**Cost.** A read by a server's label fetches all of the rule's series.

**Left, as bug 6350.** The history stores no labels of servers. So past values have their server's present labels, and those of a retired server have none, with a warning. Mending that needs a history of the roster's labels.
