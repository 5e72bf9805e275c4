# Bug 1641: a stolen join token enrols made-up servers

**Open.** A stolen join token enrols up to 20,000 made-up servers, whose keys outlast it, and a server's key can join any query through an unpinned label. Make tokens brief, use `--id`, and pin labels before servers enrol.

Found by a review of the documents and the journal. [SECURITY](../../SECURITY.md) has what is known of it.

**Test.** It has no marked test yet. Nothing tells the thief of a token from its owner.
