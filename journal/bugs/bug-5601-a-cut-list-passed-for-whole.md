# Bugs 5601, 5603, 5608 and 5609: lists of alerts and of their servers passed for whole

Found by an independent test of the console.

**How it showed.** An alert with 108 servers at fault sometimes named nine as all of them (5601). Beyond the twentieth firing alert there were no servers, link or note (5603). Series beyond an alert's worst 100 were unknown for no reason (5608). Of over 100 firing alerts only the oldest could be seen (5609).

**Cause.** Any list of under ten servers was taken for whole, though a ranking may be absent or have entries too wide to judge. The list of alerts gave no reason for an unknown one, and was cut at its newer end.

**Mend.** A count of the servers wins if there is one. Otherwise a list is whole only if its ranking is short or has an innocent server. An alert with no room for a ranking has `unnamed servers` and a question that lists them. An unknown alert has a `reason`. A cut list has the newest, and `skip` reaches the rest.

**Test.** `PageFactsTest`, `ActiveAlertsTest`, and "each of 130 firing alerts" and "a series beyond an alert's list" in the browser.

**Cost.** While a ranking is wide, a short list that was whole may end in "and perhaps more". A list that already has names keeps its count while its ranking has no answer.
