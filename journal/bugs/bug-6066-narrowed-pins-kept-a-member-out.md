# Bug 6066: an enrolled server could not rejoin after its zone's pins were narrowed

Found by an independent test of the operator's tools. The server went on counting, but `agent --check` failed, and after `revoke-zone` its token was refused for its labels.

**Cause.** The catalog spares a server that keeps its recorded labels, but `JoinServer` tested the pins at every request.

**Fix.** The relay spares the labels that its roster has for that id.

**Cost.** The relay compares only a checksum of the labels. The catalog still compares the labels themselves before it records a run.

**Test.** `JoinTest.anEnrolledServerRejoinsWithItsLabelsAfterThePinsHaveBeenNarrowed`.
