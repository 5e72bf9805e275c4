# Bug 6001, 6004 and 6005: two coordinators that were cut off together kept their zones

Found by an independent check of a record against the promises.

**How it showed.** Two coordinators lost the catalog and their peers, and still heard each other. The majority gave their zones away, but the relays were never told, so those zones were silent for the whole cut (6001).
A new zone whose relays dialled the pair was left out of bounded sums (6005). The pair also went on serving `share=own` (6004).

**Cause.** A coordinator doubted its routes only if it heard no peer, or a healthy one. One that heard only an unhealthy peer took that for an outage in which nobody can evict anyone.

**Mend.** Any peer that is out of touch may be healthy. A scrape is still served if the coordinator answers for the whole fleet by its witnesses, as in an outage of the catalog beside a dead peer.

**Test.** `CutOffPairTest`.

**Cost.** In an outage of the catalog beside a coordinator that is down, relays also try the other coordinators. Unless the zones are pinned, `share=own` then fails, where it gave only unconfirmed answers.
