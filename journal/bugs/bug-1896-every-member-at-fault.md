# Bug 1896: every member was counted as at fault

Found by an independent test of the console.

**How it showed.** An average over 81 servers, of which 40 were over its threshold, named ten "and 71 more".

**Cause.** Where no query counts the servers at fault, the number of members stood in.

**Fix.** There is then no count. The console and the annotation `servers` say "and perhaps more".

**Test.** `PageDeliveryTest.anAverageDoesNotBlameAllItsMembers`. In `console.test.js`, "servers at fault that were not counted are said to be perhaps more".

**Cost.** Such an alert has no `servers_total`.
