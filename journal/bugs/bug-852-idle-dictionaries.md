# Bug 852: a zone that fitted its relay was over the limit for good after its agents restarted

Found in a review of the limits and the keys.

**How it showed.** A zone's dictionaries took two thirds of [the room for them](bug-504-rankings-fill-a-relay.md). After each agent had restarted once, half of the servers were `over_limit`, and stayed so.
Servers that were down kept their replacements out in the same way. And a server that was refused stayed so after the large query had been deleted.

**Cause.** The relay kept the dictionary of each agent's previous run, and of each silent server, without end. It learns an agent's expressions from its reports, so it never told a refused one to drop any.

**Fix.** Each time that it counts its memory, the relay forgets the dictionaries of runs that report no series. It takes a refused agent's expressions from the names in the report that it refused.

**Test.** `RelayMemoryTest`: `aZoneThatFitsStillDoesAfterItsAgentsHaveRestarted`, `serversThatAreDownLeaveTheirRoomToOthersAndCanReturn` and `aServerThatIsRefusedIsToldToDropADeletedQueryAndThenFits`.

**Cost.** A server that returns from a silence may have to send its dictionary again, which takes one round trip.
