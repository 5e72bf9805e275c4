# When many servers fall silent at once

A silent zone keeps its relay and its session. A coordinator paces the last reports of all its zones together, and decodes a value only when it reads it.

## The problem

At the end of a run of 60,000 living servers of series, the whole fleet stopped, and its relays ran on. In the next 40 s the four coordinators changed a zone's active relay over 1,000 times,
broke 85 links that had "stopped reading", evicted each other five times, and adopted each other's zones. Their logs and profiles showed two causes.

- **Any beat without a report replaced the active relay,** though the standby heard nobody either ([3560](bugs/bug-3560-a-silent-zones-relays-flap.md)). Each change began a session with whole plans.
  From 14 s to 39 s after the stop, making and sending plans was 31% of one coordinator's samples, and applying and folding digests was 20%.
- **Last reports were paced only by zone** ([3561](bugs/bug-3561-last-reports-break-links.md)). Each relay may send 1 MB at once, and an owner of 70 zones copied all of it to each peer.
  A link breaks at 64 MB unsent, and the next link's greeting held it all again. Decoding them was 30% of a coordinator's thread in the first 9 s.

The links first broke 3 s after the stop, and the evictions followed 3 s later. So we took the evictions and adoptions for effects, and changed neither the rules of liveness nor the limits of a link.

## Which relay is active

| option | outcome |
| --- | --- |
| A longer backoff | Not built. The first change of every zone is the costliest, and falls on one beat. |
| Go by the standby's status, which says whether it hears agents | Not built. It takes about four beats to say that it hears nobody. |
| Never change after one silent beat | Not built. It would cost a beat whenever a relay is really deaf. |
| **Change only to a standby that has just heard a source** | Chosen. The owner already asks the standby to seek the silent, so the standby only has to tell of its first find at once. |

A relay that is deaf by itself is still replaced before the next beat. One that has sent no digest for two beats is replaced by any standby, which may know no agent's address.

When the servers return, the standby usually hears them first, since it asks between beats. That would change every zone's relay on the way back. So after a whole beat in which nobody heard anybody,
the active relay is given a beat more. If the servers return only to the standby, they are counted within four beats.

## Last reports

| option | outcome |
| --- | --- |
| A smaller burst for each relay | Not built. One site's death would stay pending for half a minute, and fleet-wide queries that tolerate a site need its reports. |
| The owner grants each relay an allowance | Not built. It needs a frame, delays one site's reports by a beat, and leaves greetings as they are. It is the next step if the owner's own intake proves too much. |
| **The owner paces what it sends its peers** | Chosen. The peers are told at once that a report is pending, which is a state that answers already treat as unknown. |
| **Decode a value when it is read** | Chosen too. Each value now has its length before it. A malformed one counts as no report. |

By itself, the lazy decoding reads 10,500 reports of 300 values in 8 to 38 ms and 83 MB of allocation, where it took 407 to 857 ms and 963 MB. That is thread time, over three rounds in one JVM.
By itself, the pace cuts what each owner sends in the first beat of `MassSilenceTest` from 8.2 MB to under 4.3 MB, and that limit does not grow with the fleet.
The price is that the peers wait for the values. An owner of 70 silent zones should need about 40 beats, which was not measured.

## On real processes

    ./leeway bench generate w --series --living --sources 3000 --queries 600 --seconds 70 --warmup 60 --seed 5
    echo '{"step":35,"for_steps":10,"fault":"cut_sources","where":{"site":["site0","site1","site10","site13","site14","site15","site3"]}}' > w/faults.jsonl
    ./leeway bench --workload w --coordinators 2 --catalog-members 1

That cuts off 1,637 servers for 18 s. The machine was crowded, with a load of 30 to 110 on 32 cores, and the runs did not have the same cores. So only the counts compare well.

| code | changes of relay | `zone_silent` answers | usable | settled after the return | the bench's verdict |
| --- | --- | --- | --- | --- | --- |
| before | 21, all in the cut | 1,122 | 64.8% | 3.5 s | passed |
| first attempt | none in the cut, and 14 later, when the machine stalled | not kept | 56.1% | 10.6 s | values were handed over 0.6 s late |
| second attempt | 6, of which 3 at the cut | 270 | 65.9% | 2.9 s | 6.4 s late |
| as it stands | none | none | 67.3% | 1.4 s | 1.2 s late |

Two more runs were stopped, since the machine left them no time. Most queries have a member among the silent, so a replay of the same workload, in which work takes no time, is 68.2% usable.
In the last run, the queries without such a member were bounded 76.6% of the time during the fault, against 65.3% before and 75.6% in the replay. This size is too small to break a link.

## What went wrong on the way

- The rest of a greeting was first sent to every peer. But a greeting is made at each dial, so one dead peer would have had the same reports sent to the living again and again. Each peer now has its own arrears.
- The second attempt still changed three relays at the cut. Its logs do not say why, and we mended both causes that we could find. A digest that was merely late let any standby take over, so the owner now has the standby seek then too.
  And a standby tells of its earlier finds when it is next asked, which passed for news. A find now says whether it is fresh.
- The beat of the return costs about four times a calm one. Much of that is alerts that replay the gap, which have a budget of their own, so we left it.

## What is left

- None of this has run at full size.
- A silence that ends within its first beat still changes the zone's relay once, if the standby hears a server before the active relay does.
- A relay still sends up to 1 MB of last reports in the digest that shows the loss.
- A site that is cut off together with its relays begins a new session when it returns, with whole plans. That costs what it did.
