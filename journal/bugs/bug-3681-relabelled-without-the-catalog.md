# Bug 3681: a server that is relabelled without the catalog is missing until that is back

No answer was wrong, but [a living fleet's hour](../without-the-catalog.md#the-numbers) was 24% usable.

**Cause.** An amendment added a server or took one out, and could not replace a record.

**Fix.** A seat of an amendment may name the fingerprint of the record whose slot it takes. The owner gives one to a lone run whose claim the catalog would have recorded, so the rule for twins and successors is the catalog's own.
The seat ends when the settled record is another. Three things had to follow:

- The relay's roster no longer describes the recorded run, so it would have listed that run, and claimed a record for it, until the catalog came back. It now does neither while another has succeeded it, and it has not been heard since.
- A new relay must still be told which run is recorded, or the successor's claim would name none, and be refused as a twin's.
- A further relabelling swaps the seat in one step, or the first labels would count again for a beat.

**Measured.** In one replay of 600 living servers with series for 420 s, with the catalog cut off from the 45th second, 73.1% of answers were usable before and 97.1% after. Neither had an offence. Servers that crash stay missing, since nobody can retire them.

On real processes, with two of the catalog's three members dead, a server that was restarted with new labels counted under them after 4.3 s, in one run.

**Tests.** `ChurnWithoutTheCatalogTest.aRelabelledServerCountsDuringTheOutage` and the five after it.
