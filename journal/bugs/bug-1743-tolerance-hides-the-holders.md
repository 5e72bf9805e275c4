# Bug 1743: a tolerance covered most of the servers that had the series

Found by an independent test of a team's first week.

**How it showed.** Two of three web servers fell silent in a fleet of 20. With `tolerate 10% or 1 missing`, an autoscaler read 100 requests a second for 300.

**Cause.** Every selected server is a member of a term of series, and the share was taken of all members.

**Fix.** `Holders` also applies the tolerance to the servers that hold the series, for each term and each group. Summaries count a key's holders but do not name them, so `LostSeries` puts a fall of that count down to the servers that went missing at the same beat. A filter now keeps the count exact unless nine tenths of a zone's members hold the key, and the merge caps it at those that reported. What this cannot see is bug 2030.

**Failed attempts.** A first version read the counts as they were, and missed the second death: a filter said only that between one and all members had a key. Counting every missing server as a holder would leave a rare exporter undecided in any fleet with a dead server.

**Test.** `tolerance-of-holders.test`.

**Cost.** A zone reports when the number of servers with a rare key changes. In one replay of `bench generate --series --living --sources 1500 --seconds 80`, reports went from 3.236% of streaming's to 3.237%, and 98.84% of answers were usable both before and after. Processor time was not measured. A tolerant query keeps its last summary. More answers are unusable or unknown, as the changelog says.
