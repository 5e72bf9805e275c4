# Bug 5505: a zone of the stated limit filled the packaged relay

Found by an independent test of mass events.

**How it showed.** With 20,000 servers and 700 queries, a relay had over 200 MB live in a heap of 256 MB. It collected garbage for a sixth of the time, and the zone's sum was usable at under a third of the beats.

**Cause.** A server takes about 11 kB, and the collector gives two thirds of the heap to old objects.

**Mend.** The unit allows 1 GB, and the manual gives the cost of a server.

**Test.** None in the repository. The run on real processes shows it.

**Cost.** A relay may take more memory.
