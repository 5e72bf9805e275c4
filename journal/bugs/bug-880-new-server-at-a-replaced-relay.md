# Bug 880: a new server that reported to a replaced relay was left out of bounded answers

Found in a review of the fixes of joining.

**How it showed.** In an attack on the fix of [212](bug-212-pending-and-refused-servers.md), a zone's active relay was cut off from the coordinators just as a server started.
The standby took over. The server ran and could reach both, yet after 400 beats the sum was still bounded without it.

**Cause.** A relay that has lost its owner goes on giving orders, so the agent had no reason to look for another. The relay that took over contacts only enrolled servers.

**Fix.** A relay without an owner answers the report of a server that is not on its roster as a standby does. The agent then says hello to all its relays.

**Test.** `ReplacedRelayTest.aNewServerFindsTheRelayThatTookOver`.

**Cost.** While its relay has no owner, such a server says hello after each report. It is still left out until its first report after the takeover, and for as long as it can reach only the relay that is cut off, which is the open part of 212.

**Attack.** A review, by reading only, found nothing.
