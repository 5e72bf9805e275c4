# Attacks on the budgets

**The problem.** The [budgets of time](time-budgets.md) and the [limits at the receiver](limits-at-the-receiver.md) were attacked again, by other means. These are real
processes with security on: one coordinator and one relay with 1 GB of heap each, and ten agents with 500 keys each. Each cell is one run on a busy machine.
The program that made the attacks was not kept.

| one token | before | now |
| --- | --- | --- |
| 3,300 terms over the same 5,000 keys, and then a restart | The coordinator ran out of memory before it had measured them, and stopped. | Others were bounded after 7 s. |
| 4,000 terms over different sets of the servers | The relay ran out of memory, and the zone stayed silent. | Others are bounded. |
| 1,000 such terms | Another token's 900 groups were `too_many_groups`. | They are bounded. |
| 2,000 connections of reads, or of deletes | Another token's reads took 0.3 s, and up to 2.8 s. | 2 ms, and up to 47 ms |
| 8,000 watches of one answer of 150 KB, never read | Reads took up to 5.4 s, and a watch expired three times. | Up to 1.5 s, and none expired. |
| many groups or long labels, and then a scrape or `/api/v1/series` | The request filled the heap. | It is refused. |
| 500 alerts with 500 firing groups each | Another token's page did not arrive in 30 s, and reads timed out. | It arrived in 2 s. Reads took 8 ms, and up to 209 ms. |

## The choices

- **A relay shares one server's values among its expressions,** and not by age. Relays know no tokens, and by age an old flood would starve every newer query. The other option lost by argument.
- **A flood is delayed, and not refused.** A refusal costs the API's loop about as much as a cheap answer, and brings the next request sooner. This too is only an argument.
- **Keys are limited before they are measured.** Time is measured after a query has run, which is too late for memory after a start.

## Wrong guesses

- **That counting unread watches as memory would end their stall.** It still took 4.8 s, since the time went into writing each of them once. So a token's bytes are limited too.
- **That limiting a token's pages would let the others' through.** They still took 16 s, since the answers and witnesses of 250,000 groups filled the heap. So firing groups count against the token too.

## Left

- Pages that are withheld stay in Alertmanager, so a token that keeps displacing its own alerts can still pile them up there.
- Servers with many keys use up the share of the token whose queries select them. Its newer queries are then suspended, though they select other servers.
- The relay's limit is for each server, so it protects a zone of hundreds less than one of ten.
- A ranking of a ratio of two sums over 5,000 keys, asked for `every 225ms`, is now `too_slow`. It was served before keys paid for being summarised.
