# Bug 1241: after a failover one twin was taken for the only one

**How it showed.** Found by two tests, with real processes. Twins with different pools ran throughout, and one had a stand-in. The active relay was killed, and for four beats the sum of either pool was bounded without its twin.
By reading, that could last a minute and a half if the relay did not come back.

**Cause.** A relay that takes over knows one address for each id. It took the twin there for the only one, and relabelled the source, which removed the stand-in. The other twin went on reporting to the dead relay until it next asked the time.

**Fix.** A relay that takes over relabels no source for two leases if the roster has a stand-in for a twin of it. Such a stand-in outlasts those leases anyway. An `Order` tells an agent that it has twins. It then asks the time at every beat, and so looks for another relay at the second that goes unanswered.

**Test.** `RelabellingTest.twinsStayMissingUnderBothTheirLabelsThroughAFailover`, which fails without the fix, and shows the recovery when either twin stops.

**Attacked.** The first version counted the source as twinned for seven beats. The simulation showed that the cluster then recovered too slowly, or not at all (seeds 222, 230 and 236).

**Cost.** A flag in `Order` (version 6), and one order a beat for each twin. A server that has such a stand-in but no twin, as just after a doubtful relabelling, is relabelled two leases later after a failover.
An agent of version 5 still takes up to a minute and a half to find the new relay, so its stand-in goes first. Twins that the roster describes alike have no stand-in, so for those two beats an answer is true to one of them, as when they first started.

In the original script, four failovers now gave one bounded answer, which was true.
