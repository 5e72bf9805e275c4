# Bug 2341: a maintenance selector with `job!=` took out the servers that it spared

Found by an independent test of alerts, with real processes.

**How it showed.** `{site="a", job!="db"}` took out a server whose only job was `db`, and its page was resolved. A misspelt label did the same.

**Cause.** The selector tests the servers' own labels, and one that a server lacks is empty.

**Fix.** The API refuses a selector that names a label which no server has. The catalog's command is unchanged, so old logs replay as they were.

**Test.** `MembershipTest.aMaintenanceSelectorMayNameOnlyLabelsOfServers`.

**Cost.** A script that spares servers by a label which none has at present must leave that test out.
