# Bug 1642: one API token can crowd out others

**Open.** One API token can use up a zone's probes, delay others' new expressions or a beat, and shorten everyone's history. Give each client its own token, and delete the queries of one that takes too much.

Found by a review of the documents and the journal. [traffic-ceiling](../traffic-ceiling.md) has what is known of it.

**Test.** It has no marked test yet.
