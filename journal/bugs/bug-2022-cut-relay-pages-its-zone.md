# Bug 2022: healthy servers were paged as dead when their relay returned from a cut

Found by an independent record of clients' requests.

**How it showed.** `leeway_source_up == 0` with no `for` paged for a whole zone, for about 4 s.

**Cause.** The relay gave up on the reports that its own cut had lost, and sent that digest once it could. At the next beat it waited for nobody, since every lease had run out.

**Fix.** If a relay has lately heard no coordinator for 1 s, and lacks most or many of its reports or leases, its digest does not say that it is complete. Those servers are then missing, but not known to be silent.

**Test.** `PagesStartOnEvidenceTest.nobodyIsPagedAsDeadWhenARelayReturnsFromACut`.

**Cost.** Such a beat is answered at its deadline. A relay that is cut off from its agents alone still takes them for silent.
