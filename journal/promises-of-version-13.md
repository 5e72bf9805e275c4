# What has been promised since 295e4b20d

An independent check holds the product to a list of promises. The list was last made from the manual at 149041e4, and brought up to 295e4b20d. This entry has what is new, changed or gone since then,
read from the manual at fb4b3ceaa. The last column names the rule of [the recorder](check-of-version-13.md) that checks the promise on real processes, if it has one. [The guarantees](../docs/guarantees.md#promises) name the simulation's.

## What has not changed

The brief's promises and the user's stand as they were, and win over anything below.

- A bounded answer holds the true value at its timestamp, and is no wider than was asked. Any other says that it is widened or unavailable.
- A source that is silent past its lease shows within 3 s.
- An acknowledged write survives any crash, and no answer is bounded after a failover until it has fresh evidence.
- A client never sees a query's timestamp go back.
- Coordinators receive under 10% of streaming's messages, with 60,000 servers and 5,000 queries.
- A fault may cost time, but never a right answer. A node with an old or empty disk catches up before it votes or answers.

## New

| | promise | rule |
| --- | --- | --- |
| **Without the catalog** | While every listed coordinator runs and hears the others, answers, watches and reads go on, and a dead server is flagged as quickly as ever. | `answers_go_on_without_the_catalog` |
| | New pages open, and none ends. Each coordinator keeps them in its `state_dir`. An alert with a tolerance is answered as unknown meanwhile. | `new_pages_open_without_the_catalog`, `no_page_ends_without_the_catalog` |
| | Writes and questions fail, and a write gets `uncertain`. | `no_write_is_acknowledged_without_a_majority` |
| | A new server counts once a relay hears it, one that says goodbye stops counting, and a relabelled one counts under its new labels. None of them is ready, or gets a receipt. | the rules of the roster |
| **A region that is cut off** | With pins, two relays in each zone and a coordinator, it answers its own queries within 5 s of the cut, or 2 s more for each coordinator that a relay must try. Other regions go on. | `cut_regions_answer_alone`, `other_regions_go_on` |
| | Its own alerts page. Queries of the whole fleet are `catalog_unconfirmed` inside it. | `cut_regions_page`, `unconfirmed_is_open` |
| | No read goes back in time, on either side. All is normal within 10 s of healing. | `reads_keep_order`, `all_is_normal_10_s_after_a_cut` |
| **Pending writes** | A write that such a region could miss is stored, but gets 503 `uncertain` with `pending` until the cut heals. Once it is acknowledged, no later answer on either side goes without it. | `writes_that_a_region_could_miss_are_pending`, `revisions_are_current` |
| | A cluster without pins, or one that has lost a single host, has no pending write. | |
| **Overload** | After three late beats with under 15% of headroom, whole queries are shed: questions, then the unwatched, then the watched, then alerts and controllers' queries. The first 32 are never shed. | `alerts_are_shed_last` |
| | A shed query is `unavailable` as `overloaded`. A shed alert is unknown, and opens and ends no page. They return as headroom allows. | `shed_queries_say_nothing`, `everything_recovers` |
| | New queries and waves of servers are admitted as headroom allows, and a refusal has `Retry-After`. A delete or a new bound always passes. | |
| **The timeline** | Each coordinator keeps every answer for 2 hours, minutes for 2 days, and hours and transitions for 35 days. Any coordinator serves what all have kept. | `history_is_served` |
| | Each interval holds the true value at every beat that it stands for, and a time with no record has none. | `history_of_the_whole_run_is_true`, `summaries_hold_every_beat` |
| | A crash loses only what was being written, and a lost disk only its beats, minutes and last hour. No answer waits for that disk. | `history_outlasts_restarts` |
| **Windows over answers** | A subquery's `lo` and `hi` hold the function of the true steps, and only they make it bounded. What is certain decides an alert first. | three rules of `windows_over_answers` |
| | Steps outlast the loss of all disks but one. A gap of 5% is tolerated, and a step that is lost or loading never is. `window` says what was not seen. | the same, through lost disks |
| | `apply` writes a sum of rates over more than 15 minutes as such a window, and `ALERTS` is Leeway's own. | |
| **Wide incidents** | Every group that fires gets a page while the catalog has room, even beyond what an answer or a report can list. | |
| **Limits** | An agent's limits apply to what queries select, and one input's trouble costs only its own metrics. | |
| **Security** | An untrusted zone is told nothing of other zones' values. A join token can be limited to a number of servers, and revoked with them. | |

## Changed

| was | is now | rule |
| --- | --- | --- |
| Without a majority of the catalog, every answer has open ends. | That holds only if neither all the coordinators nor the witnesses of its zones confirm it. | `unconfirmed_is_open` |
| A change of a query counts from its commit. | It counts from its acknowledgement, which may wait for a cut to heal. | `revisions_are_current` |
| A tolerance had a list of cases. | It has one rule. It must hold among the members, among the holders of each aggregate, and among the servers that have or last had each group. It never covers the last of the latter two. | `no_tolerance_covers_a_groups_last_server` |
| A server that died before a query was put was in none of its groups. | It counts in each group that its profile allows. | |
| `LeewayAlertUnknown` spared a window that was filling. | It comes after the `for` and a minute, whatever the reason. | `undecided_alerts_page` |
| `LeewayZoneSilent` came for each zone. | One comes for a region of which nothing is heard. `LeewayCatalogUnreachable` is new. | |
| A coordinator assumed that its clock was within 1 ms. | On a network it does not start without `clock_error`. | `no_coordinator_assumes_a_clock` |
| An instant query of Prometheus's API tolerated `5% or 1` missing. | It tolerates none unless it says so. | `instant_queries_tolerate_nobody` |
| `keys zone` replaced a zone's pins. | It keeps those that it does not name, and the status warns of a zone with none. | |
| `apply --prune` deleted whatever the file lacked. | It needs `--force` to delete half or more. | |
| A `for` left out a beat that agents could not be asked about. | Such a beat starts the wait again, once. | the rules of long waits |
| A dead sender's page ended when its series was forgotten. | It lasts until the sender has a successor, or for a day. | |
| A clean reboot emptied the windows. | With `state_dir` they go on. Every rate is at least 0.04% wide. | |

## Gone

- **Agents before protocol version 11 no longer count,** even for gauges.
- **History in memory,** of at most 40 MiB, has given way to the timeline. Only questions still have one.
- **"Leeway looks back only 15 minutes"** is now true only of questions and of raw series.

## Fine print that is new

Each of these admits less than the brief asks, and [the guarantees](../docs/guarantees.md#what-no-design-can-see) argue that no design can do better.

- A coordinator that is forgotten with `--force` is assumed to have stopped. One that is only cut off goes on answering by replaced queries.
- A rollback of the catalog, or a value outside its range, is noticed only if some process or disk still has the evidence.
- A dead server had what it last told, so a tolerance can cover a group that it gained just before its death.
- No sender says whom it replaces, so a page can end while the dead sender is unreplaced.
