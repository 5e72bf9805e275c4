# Bug 401: one exporter's label names stopped every page

Found by the review of alerts and clients that examined bbc28c73.

**How it showed.** An exporter served series with 720 label names that share one hash in Jackson's table of field names, and they fired an alert.
From then on no coordinator sent any page, even after that server was retired. The same names broke Java watches, `leeway query list`, backup and restore.

**The cause.** Label names are JSON field names. Jackson keeps those in a hash table, and refuses a document that overflows one of its slots.
The hash of a long name is a sum, so no seed helps. And a coordinator posted nothing to Alertmanager unless it had read its alerts first.

**The fix.** No parser that reads labels keeps such a table: the API's two, the Java client's, the reader of inventories, and the reader of Alertmanager's alerts.
OTLP has label names as values, and Python's parser has a keyed hash, so neither needed a change.

**The test.** `CollidingLabelNamesTest`.

**The cost.** Each field name that is read is a new string. That was not measured.

**The attack.** A review searched for other parsers with such a table. The only one is the agent's reader of OTLP, where no label name is a field name, and which only its own server can reach.
It also checked that no token can make an alert that Alertmanager refuses by the names of its labels or annotations. The reported cases no longer show the bug on real processes.
