# Bug 850: strangers at many addresses kept a host's handshakes from finishing

Found in a review of the limits and the keys.

**How it showed.** Strangers at 100 addresses held a port's 2,000 unfinished handshakes. A host that then dialled many connections at once, as a load balancer does, kept only 20.
Against 2,000 addresses it kept one. The strangers needed only 200 new connections a second.

**Cause.** [The limit of bug 501](bug-501-unfinished-requests.md) closed a connection of the host that had most, however new that was.

**Fix.** The newer half of the handshakes are spared. So none is closed before 1,000 later ones are under way.

**Test.** `NewcomersTest`.

**Cost.** None.

**Attack.** Closing the host whose connections have waited longest in all was tried in a model, and lost 136 of 200 honest ones. A flood from over 1,000 addresses can still outrun a handshake,
if it makes 1,000 connections while that lasts.

A further review, by reading only, checked that the oldest connection loses among hosts with equally many, and found nothing.
