# Bugs

Each entry says how a bug showed, what caused it, how it was mended, which test shows it, and what the fix cost.

| entry | bug |
| --- | --- |
| [101](bug-101-two-deleted-metrics.md) | Deleting any two metrics stopped every answer. |
| [102](bug-102-retirement-stops-coordinators.md) | One retirement stopped every coordinator, at every start. |
| [103](bug-103-leader-serves-a-gap.md) | A catalog leader passed on a gap in its own log, and acknowledged queries were lost. |
| [104](bug-104-hole-in-one-disk.md) | One zeroed block on one catalog member stopped every coordinator, and lost queries. |
| [105](bug-105-clock-ahead-freezes-roster.md) | A clock that was briefly ahead froze the roster, and later stopped every answer. *The rest is an assumption.* |
| [106](bug-106-late-write.md) | An old write that a paused coordinator held undid an acknowledged one. *Superseded by writes-name-what-they-replace.* |
| [107](bug-107-late-load.md) | A late try of an inventory load undid a later load. *Ended by one-version.* |
| [108](bug-108-folder-of-another-catalog.md) | One member on another catalog's folder erased both good copies. |
| [109](bug-109-keys-at-once.md) | `leeway keys` commands that ran at once lost revocations and tokens. |
| [110](bug-110-reserved-rankings.md) | Alerts overwrote and deleted a query named `servers-of:ID`. |
| [111](bug-111-late-change-alters-the-past.md) | A change of the roster that was committed late took effect in the past. |
| [112](bug-112-coordinator-after-accept-loss.md) | After `accept-loss`, a coordinator that was not restarted darkened its zones, and could make another's answer wrong. |
| [113](bug-113-backup-cannot-be-restored.md) | A backup could not be restored as it was. |
| [114](bug-114-upgrade-deletes-a-query.md) | The upgrade from 0.1.0 deleted a query. |
| [115](bug-115-torn-write.md) | A catalog member did not start after a torn write, and its folder was never synced. |
| [116](bug-116-name-lookup-is-fatal.md) | A name that could not be looked up at a start stopped a member or a coordinator for good. |
| [117](bug-117-prune-from-an-empty-file.md) | `apply --prune` on an empty file deleted every query. |
| [118](bug-118-accepted-loss-has-no-end.md) | `accept-loss` waived later roll calls, and a member that returned could undo later writes. |
| [119](bug-119-bootstrap.md) | The packaged catalog founded an empty one if its volume was missing. |
| [119](bug-119-settings.md) | Two changes of different settings lost one. |
| [120](bug-120-end-of-the-log.md) | The catalog's log ended at 2^31 entries. |
| [201](bug-201-lost-gauge.md) | A server that lost a gauge dropped out of bounded sums and rankings. |
| [202](bug-202-meaning-of-labels.md) | Other servers' labels decided what a query's labels meant. Replaced by [compiled-once](../compiled-once.md). |
| [203](bug-203-gauge-hides-series.md) | One server's gauge hid everyone's series of the same name. Replaced by [compiled-once](../compiled-once.md). |
| [204](bug-204-put-before-the-servers.md) | A query that was put before any agent enrolled dropped its tests of labels. |
| [205](bug-205-agents-that-share-an-id.md) | Several agents with one id were counted once, in bounded answers. |
| [206](bug-206-ratio-of-different-servers.md) | An average or a ratio divided over different servers, and was usable. |
| [207](bug-207-forgotten-outliers.md) | A silent server that had been heard outside its range was assumed to be inside. |
| [208](bug-208-bucket-of-zeros.md) | A quantile was bounded at 0 when a window ended just before the bucket of zeros. |
| [209](bug-209-late-withdrawal.md) | A Java watch kept an expired answer. |
| [210](bug-210-slewed-and-paused-clocks.md) | A slewed clock or a paused virtual machine gave wrong bounded answers. *The rest is mended by time-is-proved.* |
| [211](bug-211-reads-go-back.md) | Reads over HTTP went back in time. |
| [212](bug-212-pending-and-refused-servers.md) | A server whose enrolment was pending or refused was left out of bounded answers. |
| [213](bug-213-yaml-inventory.md) | A YAML inventory was read with other labels than it has. |
| [214](bug-214-retirement-counts-unobserved-time.md) | Automatic retirement counted time in which nobody was looking. |
| [215](bug-215-infinite-gauge.md) | An infinite gauge gave finite bounded answers. |
| [216](bug-216-too-few-leaders.md) | A bounded ranking listed fewer than k leaders although more existed. |
| [217](bug-217-sleep-and-step-back.md) | A coordinator that slept and was stepped back served an expired answer. |
| [218](bug-218-unconfirmed-leaders.md) | A ranking's leaders kept closed intervals without the catalog. |
| [219](bug-219-dropped-groups-linger.md) | The Prometheus query API showed groups that an answer had dropped. |
| [220](bug-220-relabelled-server.md) | A relabelled server counted under its old labels in queries of series. |
| [221](bug-221-lease-change-side-effects.md) | A change of the lease ended a window early, listed healthy servers as silent, and emptied a beat. |
| [222](bug-222-missing-counted-twice.md) | `missing` could be too high, or name too few. |
| [222](bug-222-notice-of-a-replaced-query.md) | A notice could be about a replaced query. |
| [223](bug-223-unlabelled-leader-and-least-observation.md) | A leader with no labels had no interval in a scrape, and a quantile 0 had a value where Prometheus has none. |
| [301](bug-301-late-totals.md) | A total that appeared late counted as one step's rise. |
| [302](bug-302-micrometer-gauges.md) | A Micrometer gauge that threw or hung was left out. |
| [303](bug-303-statsd-lines.md) | StatsD lines were dropped or misread. |
| [304](bug-304-second-uplink.md) | `[host]` counted one of two uplinks. |
| [305](bug-305-senders-with-one-resource.md) | Two OTLP senders with one resource gave one sender's gauge. *Superseded by otlp-without-guesses.* |
| [306](bug-306-wild-total.md) | One wild value spoiled a total's rate for good. |
| [307](bug-307-nginx-own-requests.md) | `[nginx]` took clients' requests for its own. |
| [308](bug-308-own-up-series.md) | An input's own `up` series were dropped. |
| [309](bug-309-stale-values.md) | Dead or stale values stayed bounded. |
| [310](bug-310-otlp-rates.md) | Three OTLP rates were wrong. *Superseded by otlp-without-guesses.* |
| [311](bug-311-pages-and-offsets.md) | A slow exporter, a cut page, a page that was no page, many timers and an offset each gave a wrong value. |
| [312](bug-312-reload-empties-windows.md) | A reload emptied every window. |
| [313](bug-313-large-reports.md) | Many grouped queries took a server out of every query. |
| [314](bug-314-input-memory.md) | Inputs within the limits made the daemon run out of memory. |
| [315](bug-315-host-troubles.md) | The library never recovered from a passing fault in its host. |
| [316](bug-316-unconfirmed-retirement.md) | `retire` reported a success that nobody had confirmed. |
| [317](bug-317-reload-and-negative-gauges.md) | A reload could end the daemon, and negative DogStatsD gauges accumulated. |
| [401](bug-401-colliding-label-names.md) | One exporter's label names stopped every page. |
| [402](bug-402-silence-resolves-a-page.md) | Silence resolved a page. *Replaced by [pages](../pages.md).* |
| [403](bug-403-page-lost-with-its-server.md) | A page was lost with its server. *Replaced by [pages](../pages.md).* |
| [404](bug-404-for-fires-on-spikes.md) | `for` fired on single spikes. |
| [405](bug-405-expired-verdicts.md) | A coordinator posted verdicts that had expired. *Replaced by [pages](../pages.md).* |
| [406](bug-406-clusters-resolve-each-other.md) | Two clusters resolved each other's pages. |
| [407](bug-407-wide-incident-never-fires.md) | An alert on each series with a `for` never fired in a wide incident. |
| [408](bug-408-all-clear-without-a-catalog.md) | A coordinator without a catalog said that nothing was firing. |
| [409](bug-409-former-ranking.md) | A page blamed servers by its former expression. |
| [501](bug-501-unfinished-requests.md) | Unfinished requests with no token made a coordinator run out of memory. |
| [502](bug-502-negative-packet-number.md) | Two datagrams under one server's key halted a relay. |
| [503](bug-503-slow-caller-holds-a-port.md) | One connection with no certificate kept catalog members from rejoining. |
| [504](bug-504-rankings-fill-a-relay.md) | A dozen rankings made a relay run out of memory. |
| [505](bug-505-members-fill-a-relay.md) | Admitted queries of one gauge made a relay run out of memory. |
| [506](bug-506-large-frames.md) | An outage, long keys or a large plan made frames that broke healthy links. |
| [507](bug-507-zone-with-many-keys.md) | A zone with more keys than a summary holds was never covered. |
| [508](bug-508-quantile-with-a-large-summary.md) | A quantile whose bins did not fit in a summary was open for ever. |
| [509](bug-509-relay-fills-the-roster.md) | One relay could fill every coordinator's heap through the roster. |
| [510](bug-510-parked-frames.md) | One relay could park 512 MB of frames on a coordinator. |
| [511](bug-511-moves-hold-the-thread.md) | One relay could hold its coordinator's thread for seconds. |
| [512](bug-512-keys-outlast-a-rotation.md) | A key that was never enrolled could be renewed through rotations, and a join token fetched the key of a server that was yet to be added. |
| [513](bug-513-open-links-keep-old-certificates.md) | New pins and dropped keys did not apply to open links. |
| [514](bug-514-foreign-sites.md) | Without security, the API obeyed any Host and Origin. |
| [515](bug-515-deploys-take-a-zone.md) | Deploy tokens could take a whole zone out of every query. |
| [516](bug-516-one-read-suspends-queries.md) | One read suspended queries for other coordinators, which blamed healthy servers. |
| [517](bug-517-nan-in-a-ranking.md) | One beat of NaN made every later plan of a ranking throw. |
| [518](bug-518-relays-learn-totals.md) | A relay is sent the answers of queries that include its zone. *It is part of the threat model.* |
| [519](bug-519-watch-never-ends.md) | A watch hung on a refused token, or died for want of a thread. |
| [520](bug-520-stalled-inventory.md) | `inventory load --every` hung on one stalled reply. |
| [521](bug-521-crowding-out.md) | A token or a key could crowd out others. *Partly open.* |
| [522](bug-522-last-known-addresses.md) | A failure of DNS or of a UDP port lasted longer than it had to. |
| [601](bug-601-follower-leaves-a-slow-leader.md) | After a restart of all with one member far away, the catalog was without a leader for 25 s. *Open for far coordinators.* |
| [602](bug-602-deaf-standby.md) | A relay was safe to restart although its partner could hear no agent. |
| [603](bug-603-bystanders-on-long-links.md) | A ranking with changing leaders was too wide over long links. *Open for a confirmation that lost packets make late.* |
| [604](bug-604-five-members-one-dead.md) | With one of five catalog members dead, two restarts in turn stopped every answer. |
| [605](bug-605-bound-cannot-be-changed.md) | A bound could not always be changed. |
| [606](bug-606-polls-beyond-the-budget.md) | A frequent query outgrew the budget of polls as its servers joined. *Partly open.* |
| [607](bug-607-three-small-faults-of-cells.md) | `within_bound` was withheld at an exact fit, and cells leaked. *Open for the quantile 1 of classic histograms.* |
| [608](bug-608-untrue-examples-and-figures.md) | The README's example was never usable. |
| [609](bug-609-narrowed-trials.md) | The simulation had been narrowed, and never went where several bugs were. |
| [610](bug-610-seeds-that-fail-a-wrong-check.md) | `LivingWithMissing` blamed answers for the doubt of their sources' clocks. |
| [611](bug-611-false-offences.md) | The bench's judge counted instants between beats in every alert's window, and its replay of series had too few processes. *Open.* |
| [612](bug-612-late-reading-is-called-silence.md) | A healthy server was called silent if its relay read its report late. |
| [701](bug-701-member-deletes-its-snapshots.md) | A catalog member with no transaction log deleted its snapshots at a start. |
| [702](bug-702-epoch-outlives-the-log.md) | A catalog member that had lost its last log could lead, and the others lost writes. |
| [703](bug-703-dropped-write-comes-back.md) | A catalog member served a write that the others had dropped. |
| [704](bug-704-lone-catalog-answers-first.md) | A new coordinator took a lone catalog at one member's address for its own. |
| [710](bug-710-busy-common-pool.md) | Java requests failed while the common pool was busy. |
| [720](bug-720-lapse-by-a-wrong-clock.md) | A lease that lapsed while the time was ahead kept its server out until that time came. |
| [721](bug-721-agent-remembers-a-wrong-time.md) | An agent that had been told a time far ahead had unknown values until that time came. |
| [722](bug-722-notice-of-the-future.md) | A notice could be dated in the future. |
| [730](bug-730-hidden-gauge.md) | A server that joined changed a plain aggregate from a gauge to the series of its name. |
| [731](bug-731-label-of-a-hidden-gauge.md) | Other servers' labels chose between a gauge and series of its name. |
| [732](bug-732-group-without-the-label.md) | One server without a label stopped grouped quantiles and rankings. |
| [733](bug-733-diluted-tolerance.md) | Servers without a gauge diluted a tolerated share. |
| [734](bug-734-alert-changes-its-groups.md) | An alert's groups changed their labels when a server joined. |
| [740](bug-740-relabelled-between-beats.md) | A relabelled server counted under its old labels between beats. |
| [750](bug-750-split-after-silence.md) | After a silence, the first part of a split OTLP collection passed for the whole. *Superseded by otlp-without-guesses.* |
| [800](bug-800-ranges-in-a-mixed-fleet.md) | One server without a gauge opened a sum for every silent server. |
| [801](bug-801-members-of-an-early-query.md) | A query that was put before its servers had every server as a member. |
| [810](bug-810-member-without-the-gauge.md) | A server that never had a gauge counted as a member of its queries. Replaced by [compiled-once](../compiled-once.md). |
| [811](bug-811-later-applicants.md) | An answer counted a server that applied after its instant. |
| [820](bug-820-members-down-after-a-rotation.md) | After any step of a rotation, every catalog member was reported as down. |
| [825](bug-825-full-filter-refuses-new-writes.md) | A full filter refused most new plain writes, for good. |
| [835](bug-835-overflow-outlasts-its-incident.md) | An alert's overflow could outlast its incident for good. |
| [836](bug-836-pool-of-connections.md) | An OTLP sender with a pool of connections was seldom known. *Superseded by otlp-without-guesses.* |
| [850](bug-850-strangers-at-many-addresses.md) | Strangers at many addresses kept a host's handshakes from finishing. |
| [851](bug-851-standby-falsely-deaf.md) | A healthy standby was called deaf, which stalled a rolling upgrade. |
| [852](bug-852-idle-dictionaries.md) | A zone that fitted its relay was over the limit for good after its agents restarted. |
| [853](bug-853-members-reconnect-in-a-rotation.md) | A rotation breaks the connections between the catalog's members. *Open.* |
| [854](bug-854-many-groups-fire-at-once.md) | Alerts with many groups that fired at once held the coordinator's thread. |
| [860](bug-860-unlabelled-server-over-its-limit.md) | One server without a label widened healthy queries of other servers. |
| [861](bug-861-diluted-groups.md) | One server without a label made a group usable with half of its servers missing. Replaced by [compiled-once](../compiled-once.md). |
| [862](bug-862-silent-server-without-the-label.md) | A missing server without a label stopped every group of a quantile, whatever it tolerated. Replaced by [compiled-once](../compiled-once.md). |
| [870](bug-870-feedback-while-a-server-joins.md) | A coordinator logged a failure if a server joined while a peer's partial was late. |
| [871](bug-871-gauge-forgotten-between-beats.md) | A retired server that returned without its gauge shrank a sum before the next beat. |
| [872](bug-872-stand-in-alone-in-its-zone.md) | With a long lease, a stand-in that was alone in its zone never went. |
| [880](bug-880-new-server-at-a-replaced-relay.md) | A new server that reported to a replaced relay was left out of bounded answers. |
| [881](bug-881-repeated-application-of-a-retired-server.md) | A relay that was cut off could bring a retired server back. |
| [900](bug-900-series-not-yet-on-the-roster.md) | Series of a gauge's name counted only once the roster had heard of them. Replaced by [compiled-once](../compiled-once.md). |
| [915](bug-915-joins-open-every-sum.md) | Each server that joined opened its sums at both ends, so steady joins left alerts unknown. |
| [916](bug-916-old-application-silences-a-zone.md) | The old application of a retired server silenced a healthy zone. |
| [925](bug-925-refusal-of-a-write-that-was-made.md) | During an upgrade, a write that was made could be refused as if it had not been. |
| [926](bug-926-read-goes-back-as-an-upgrade-ends.md) | A plain read could go back in time just as an upgrade ended. |
| [927](bug-927-forgotten-time-keeps-a-wrong-correction.md) | An agent that was told a time far ahead, and then forgot the time, had unknown values until that time came. |
| [930](bug-930-dating-outlasts-the-wait.md) | A relay gave up on a report that had come in time, while it was checking the report's time. |
| [935](bug-935-short-window-of-a-wrong-clock.md) | A short maintenance window that a wrong clock had started lasted as long as the clock's error. |
| [940](bug-940-dropped-senders.md) | A sender that fell silent while its metric was given up was taken to be gone. |
| [945](bug-945-idle-connection-closed.md) | An OTLP sender that pushed once a minute was never known, since the agent closed its connection. *Superseded by otlp-without-guesses.* |
| [946](bug-946-takeover-of-an-emptied-zone.md) | The relays of a zone without members took turns for no reason. |
| [950](bug-950-end-without-a-list.md) | An episode without its list ended while a server at fault was silent. |
| [955](bug-955-page-without-room-ended-in-ignorance.md) | A page without room stayed resolved while a server at fault was silent. |
| [956](bug-956-post-after-a-slow-connection.md) | A post left after its answer had expired. |
| [957](bug-957-innocent-server-at-fault-again.md) | A server stayed innocent although a coordinator had heard it at fault again. |
| [965](bug-965-pieces-of-two-keys.md) | A piece that a thief sent before a server enrolled could become part of its report. |
| [970](bug-970-server-without-labels.md) | A server with no labels and no gauges widened the queries of every zone. |
| [971](bug-971-coordinator-stops-reading-the-log.md) | A coordinator could stop following the catalog after it had compacted the log. |
| [972](bug-972-relabelled-server-counts-twice.md) | A relabelled server counted in two groups for a beat. |
| [975](bug-975-late-reply-makes-a-member.md) | After a relay's restart, a server with a slow link was a member of queries of gauges that it lacks. |
| [976](bug-976-late-withdrawals.md) | A Python watch withdrew answers late. *That its process runs is an assumption.* |
| [977](bug-977-burst-of-costly-queries.md) | A burst of costly queries widens others' answers where many agents share a few cores. *Open.* |
| [990](bug-990-deaf-relay-in-a-new-zone.md) | A relay that heard no agent kept a new zone empty. |
| [991](bug-991-failed-snapshot-ends-the-process.md) | Closing a member during a snapshot ended the process. |
| [992](bug-992-tolerant-ratio-between-beats.md) | A check called a tolerant ratio too wide when its readings forced that width. |
| [1000](bug-1000-upgrade-drops-a-grouped-query.md) | An upgrade from version 5 deleted a query that was grouped by server. |
| [1001](bug-1001-put-again-forgets-episodes.md) | Putting an outdated alert again forgot its episodes. |
| [1002](bug-1002-firing-without-members.md) | An alert that fired over no members had no page. |
| [1003](bug-1003-healthy-servers-blamed.md) | Pages of formulas named healthy servers. |
| [1004](bug-1004-correction-restarts-windows.md) | A server without a label restarted the windows of every healthy server. |
| [1005](bug-1005-brief-firing.md) | An alert with `every` that fired briefly was seldom sent. |
| [1006](bug-1006-blank-page.md) | A blank page from an exporter resolved its pages. |
| [1007](bug-1007-id-in-a-matching.md) | A series' label `id` in `on (...)` was taken for the server's id. |
| [1008](bug-1008-promql-read-otherwise.md) | `Inf`, `NaN`, escapes and octal numbers were read otherwise than in PromQL. |
| [1009](bug-1009-leader-takes-its-groups-name.md) | A ranking's leader and its group had one name in Prometheus. |
| [1010](bug-1010-judge-forgets-the-last-reading.md) | A check rejected a right open end for a server that had long been silent. |
| [1011](bug-1011-returning-relay-undoes-a-relabelling.md) | A relay that returned from a cut undid a relabelling. |
| [1012](bug-1012-twins-with-different-labels.md) | Of two twins with different labels, one vanished from bounded answers. |
| [1013](bug-1013-restart-during-a-failover.md) | An agent that restarted during a failover stayed with the replaced relay. |
| [1020](bug-1020-unrecordable-application-silences-a-zone.md) | An application that the catalog could not take silenced its zone after a change of owner. |
| [1021](bug-1021-upgrade-reads-gauges-as-series.md) | A rolling upgrade made the queries of a gauge that only some servers have wrong or unanswered. |
| [1030](bug-1030-kernel-delivers-a-stale-post.md) | A post that a partition had held up was delivered when it healed. |
| [1031](bug-1031-restore-ends-episodes.md) | A restore cleared an alert whose server was still silent. |
| [1032](bug-1032-cut-off-coordinator-lists-sources.md) | A coordinator that was cut off called every server silent, or none missing. |
| [1033](bug-1033-uncertain-given-as-unchanged.md) | A write that may have been made was reported as not made. |
| [1040](bug-1040-expressions-hold-up-reports.md) | One token's new expressions held up a server's report. |
| [1041](bug-1041-truncated-log.md) | A truncation of the access log hid failed requests. *Superseded by host-and-log-without-guesses.* |
| [1042](bug-1042-statsd-merges.md) | StatsD took different metrics for one. |
| [1043](bug-1043-negative-amount.md) | A negative amount made a Micrometer counter's whole total a rise. |
| [1044](bug-1044-missing-collection.md) | A missing collection of OTLP deltas was counted as zero. *Superseded by otlp-without-guesses.* |
| [1045](bug-1045-closed-connections.md) | `connections` counts those that their peers have closed. *Superseded by failures-from-before-the-start.* |
| [1046](bug-1046-first-rate-of-a-moment.md) | A first rate could be that of a moment. |
| [1050](bug-1050-previous-value-of-a-gauge.md) | An expression of a gauge and a series used the gauge's previous value. |
| [1051](bug-1051-tag-named-bucket.md) | A timer's tag named `bucket` gave wrong bounded quantiles. |
| [1052](bug-1052-groups-made-equal.md) | Groups that `label_replace` made equal had the reason `division_by_zero`. |
| [1060](bug-1060-excused-forgotten.md) | A correction of its query made a long-dead server hold a page. |
| [1061](bug-1061-sum-of-no-members.md) | A group vanished when its query came to be read as series. |
| [1062](bug-1062-restore-undoes-labels.md) | A restore undid labels that were newer than its backup. |
| [1063](bug-1063-metric-deleted-in-use.md) | A metric could be deleted while queries of series used it. |
| [1064](bug-1064-old-deletion-ends-a-page.md) | A coordinator that was catching up ended a page for an old deletion. |
| [1065](bug-1065-narrowed-range-of-a-silent-server.md) | A new or narrower range was assumed of a server that had been silent since before it. |
| [1066](bug-1066-expected-server-applies.md) | A server of the inventory was held to the usual range after it had told of more. |
| [1067](bug-1067-culprit-excused.md) | The first fix of 1060 excused the server at fault. |
| [1068](bug-1068-page-outlasts-its-members.md) | The page of a condition beside `absent` outlasted all its members. |
| [1070](bug-1070-former-owner-writes.md) | A coordinator that resumed after its eviction retired or relabelled a server on an old request. |
| [1071](bug-1071-refused-relabelling.md) | A server whose new labels were refused counted under its old ones for good. |
| [1072](bug-1072-only-the-standby-hears.md) | A server that reached only the standby relay was left out of bounded answers. |
| [1073](bug-1073-own-twin-for-good.md) | A server whose twin had gone stayed missing as a duplicate for good. |
| [1090](bug-1090-pause-without-a-witness.md) | An alert skipped its wait after the servers at fault had left. |
| [1091](bug-1091-query-dated-ahead-at-relays.md) | A query that a wrong clock had dated ahead was never answered. |
| [1092](bug-1092-judge-refuses-two-open-ends.md) | A check rejected two more right open ends. |
| [1093](bug-1093-declarations-outlast-the-faults.md) | A check took a long row of writes for one that was unacknowledged. |
| [1094](bug-1094-unchecked-marks-of-another-metric.md) | A metric that was declared again had another metric's unchecked servers. |
| [1100](bug-1100-relay-forgets-the-newest-labels.md) | A relay forgot a server's newest labels. |
| [1101](bug-1101-restore-hides-a-reinstalled-server.md) | A restore hid a server that had been reinstalled with other labels. |
| [1102](bug-1102-slow-round-trip-widens-readings.md) | A slow round trip widens what readings cover. It is a cost of bug 210's fix. |
| [1120](bug-1120-rolling-fleet-has-no-answers.md) | A growing or rolling fleet had no answers, and its alerts did not fire. |
| [1121](bug-1121-joins-with-a-far-catalog.md) | With a far catalog, steady joins made tolerant queries unavailable. |
| [1130](bug-1130-copies-fill-an-agent.md) | The fix of 1050 let one token's queries fill an agent's heap. |
| [1131](bug-1131-patterns-stall-an-agent.md) | The fixes of 1004 and 1050 ran costly patterns at every evaluation. |
| [1132](bug-1132-delta-dated-from-its-event.md) | The fix of 1044 made a rare delta unknown for good. *Superseded by otlp-without-guesses.* |
| [1140](bug-1140-doubt-includes-the-covered-time.md) | A check took the 15 ms that every reading covers for an agent's doubt. |
| [1141](bug-1141-slow-restart-on-shared-cores.md) | Coordinators that all restart on a few shared cores are back late. *Open.* |
| [1142](bug-1142-backups-compared-with-episodes.md) | A check of the audit compared backups that now hold episodes. |
| [1143](bug-1143-false-twin-after-an-outage.md) | A server that was relabelled during an outage had a stand-in for a twin. |
| [1144](bug-1144-deep-queries-silence-agents.md) | One token's deep queries keep healthy servers silent for minutes. |
| [1150](bug-1150-stand-in-escapes-its-servers-id.md) | Selectors by `instance` missed a server's stand-in, and the fix of 1071 forgot the server's gauges. |
| [1200](bug-1200-upgrade-clears-an-alert.md) | A rolling upgrade cleared an alert whose server was silent. *Ended by one-version.* |
| [1201](bug-1201-parameters-are-dropped.md) | A URL's parameters beyond the 1,024th were dropped. |
| [1202](bug-1202-held-firings-of-groups.md) | The held firings of bug 402 lost short pages of groups. |
| [1203](bug-1203-mark-outlasts-a-restart.md) | One restart early in a wide incident left its pages open. *Replaced by [pages](../pages.md).* |
| [1240](bug-1240-late-relabelling.md) | A relabelling that reached the catalog late undid a later restart. |
| [1241](bug-1241-twins-after-a-failover.md) | After a failover one twin was taken for the only one. |
| [1242](bug-1242-twins-stand-in-lacks-series.md) | A twin's stand-in lacked its server's series. |
| [1243](bug-1243-twin-taken-for-a-restart.md) | A twin's arrival left the first server out for a beat, and ended its page. |
| [1244](bug-1244-old-relay-keeps-a-stand-in.md) | A relay of version 5 leaves a stand-in after its server has stopped. *Ended by one-version.* |
| [1260](bug-1260-step-of-a-senders-clock.md) | A step of the host's clock gave wrong OTLP rates. *Superseded by otlp-without-guesses.* |
| [1261](bug-1261-rollback-counts-a-dead-process.md) | A rollback counted a dead OTLP process beside its replacement. *Superseded by otlp-without-guesses.* |
| [1262](bug-1262-wider-zero-bucket.md) | A histogram that widened its zero bucket had its history counted again. |
| [1263](bug-1263-unknown-start-of-a-histogram.md) | An exponential histogram with an unknown start had its history counted as a rise. |
| [1264](bug-1264-negative-value-in-a-histogram.md) | A negative value made a histogram's whole sum a rise. |
| [1265](bug-1265-burst-on-a-new-meter.md) | A rate of Micrometer's meters missed a burst on a new one. |
| [1266](bug-1266-replaced-log-with-old-lines.md) | The old lines of a log that replaced another were counted again. *Superseded by host-and-log-without-guesses.* |
| [1267](bug-1267-bursts-look-like-returns.md) | The fix of 1261 let two healthy OTLP processes keep each other unknown. *Superseded by otlp-without-guesses.* |
| [1268](bug-1268-signed-histogram.md) | The fix of 1264 let one signed histogram make every query of its sum unknown. |
| [1280](bug-1280-brief-firing-during-a-read.md) | A firing that ends while Alertmanager is being read is never sent. *Replaced by [pages](../pages.md).* |
| [1281](bug-1281-new-pins-remove-a-server.md) | The fix of 1071 let new pins take an unchanged server out of its queries. |
| [1300](bug-1300-page-outlasts-a-slow-clock.md) | A page never ended if Alertmanager's clock was behind. |
| [1301](bug-1301-ends-an-alert-of-prometheus.md) | A cluster ended an alert that Prometheus had sent. |
| [1302](bug-1302-retired-server-of-the-inventory.md) | What was known of a retired server of the inventory was forgotten. |
| [1303](bug-1303-mixed-coordinators-split-a-query.md) | Coordinators of two versions cannot answer a query whose label one server lacks. *Ended by one-version.* |
| [1304](bug-1304-restore-over-an-operators-key.md) | A restore undid the labels of a server whose new key was made for its id. |
| [1305](bug-1305-stand-in-outside-maintenance.md) | A server in maintenance widened its queries if its new labels were refused. |
| [1306](bug-1306-offenders-share-their-members.md) | The simulation's judge miscounted the members of an alert that lists offenders. |
| [1307](bug-1307-prune-deletes-a-ranking.md) | `apply --prune` deleted the ranking of a firing alert. |
| [1308](bug-1308-backup-swollen-with-marks.md) | A backup just after a declaration could be too large to restore. |
| [1309](bug-1309-range-narrowed-in-maintenance.md) | A range that was narrowed during a server's maintenance was assumed of its series. |
| [1310](bug-1310-moved-server-kept-out.md) | The fix of 1302 kept a listed server out of a zone with other pins. |
| [1311](bug-1311-quick-rollback.md) | A quick rollback still counted a dead OTLP process. *Superseded by otlp-without-guesses.* |
| [1312](bug-1312-first-meter-reads-high.md) | The first meter of a Micrometer rate read many times too high. |
| [1313](bug-1313-canary-alert-in-a-rolling-deploy.md) | The fix of 811 kept a canary's alert from firing during a rolling deploy. |
| [1314](bug-1314-old-backup-of-a-retired-server.md) | A load stripped a retired server that the last release's backup had restored. |
| [1315](bug-1315-twin-after-new-pins.md) | After a change of pins, a twin takes a running server out of its queries. |
| [1316](bug-1316-held-answer-with-an-old-roster.md) | A waiting answer left with members that its coordinator knew to be out of date. |
| [1317](bug-1317-fresh-read-checks-every-range.md) | A fresh read of any query made a narrowed range be assumed. |
| [1318](bug-1318-peak-from-before-a-freeze.md) | A spike from before its host stood still was given as a later beat's peak. |
| [1319](bug-1319-twins-are-not-compared.md) | A value outside its range is overlooked while its server has a twin. |
| [1340](bug-1340-retired-server-escapes-new-pins.md) | The fix of 1281 lets a server that is being retired enrol again beyond new pins. |
| [1341](bug-1341-old-backup-loosens-pins.md) | The fix of 1314 lets any zone enrol a restored server until the inventory is loaded. *Ended by one-version.* |
| [1360](bug-1360-restore-brings-back-a-retired-server.md) | The fix of 1070 let a restore bring back a retired server. |
| [1361](bug-1361-relabelled-spike-fires-the-old-alert.md) | A relabelled server's spike fired the alert of its old labels. |
| [1362](bug-1362-late-retirement-and-a-lost-relay.md) | A late retirement leaves a server out if its relay fails just then. |
| [1370](bug-1370-full-code-cache.md) | A test of a flood failed now and then, because its JVM had stopped compiling. |
| [1501](bug-1501-undeclared-clocks-stay-unsure.md) | Agents with no declared clock stay unsure of the time. |
| [1503](bug-1503-gaps-keep-a-wait-from-ending.md) | Frequent gaps keep a `for` from ever firing. |
| [1510](bug-1510-a-million-servers-collapse.md) | A million changing servers collapsed the coordinators. |
| [1520](bug-1520-member-hangs.md) | A catalog member hung for good when its leader was killed. |
| [1521](bug-1521-untrue-reason.md) | An answer gives an untrue reason. |
| [1522](bug-1522-heard-by-another-query.md) | An alert cleared though another query had heard its dead server at fault. |
| [1523](bug-1523-late-answer-lacks-a-relabelled-server.md) | A late answer left a relabelled server out of its members. |
| [1601](bug-1601-lone-member-loses-its-tail.md) | A lone member served without an acknowledged query after one flipped bit. |
| [1602](bug-1602-most-disks-are-old.md) | Old disks on most members lose acknowledged writes without a warning. |
| [1603](bug-1603-clone-erases-good-copies.md) | A copy of one member's folder that had run elsewhere erased the two good ones. |
| [1605](bug-1605-prune-from-a-short-file.md) | `apply --prune` on a file that was cut short deleted the rest. |
| [1610](bug-1610-previous-page-after-a-restart.md) | Just after a restart of everything, bounded answers were of an exporter's previous page. |
| [1611](bug-1611-late-list-is-not-awaited.md) | A bounded answer leaves out a server that a relay has heard. |
| [1612](bug-1612-widened-answer-leaves-out-a-new-server.md) | A widened answer leaves out a server that has just started. |
| [1613](bug-1613-paused-sender-revives-a-page.md) | A paused coordinator's post revives a page for seconds. |
| [1614](bug-1614-held-start-revives-a-page.md) | A start that a proxy holds revives a page. |
| [1615](bug-1615-relabelled-server-is-missing-twice.md) | A relabelled server was missing under its new labels too. |
| [1616](bug-1616-heard-server-paged-as-dead.md) | A server whose reports could not be dated was paged as dead. |
| [1617](bug-1617-mark-is-lost-with-the-coordinators.md) | An outlier is forgotten if every coordinator dies before its mark is committed. |
| [1618](bug-1618-reset-passes-the-old-total.md) | A reset that passed the old total was missed, although `_created` showed it. |
| [1619](bug-1619-keyed-clone-passes-for-a-replay.md) | A clone of a running machine passes for a replay. |
| [1620](bug-1620-wait-spans-an-unseen-failure.md) | A long `for` can fire across beats at which its condition failed. |
| [1621](bug-1621-crash-takes-back-a-rise.md) | A crash took back a rise that had been reported. |
| [1622](bug-1622-pages-lapse-without-the-catalog.md) | Pages lapse after a day without the catalog. |
| [1623](bug-1623-last-values-end-with-a-session.md) | An innocent dead server holds a page open after a failover. |
| [1624](bug-1624-wide-incident-pages-in-part.md) | In a wide incident only some series have pages. |
| [1625](bug-1625-rules-that-stay-unknown.md) | Some rules that fire in Prometheus stay unknown. |
| [1630](bug-1630-overload-feeds-itself.md) | An overload fed itself. |
| [1632](bug-1632-killed-while-founding.md) | Members that were killed while founding a catalog waited for ever. |
| [1633](bug-1633-refuted-clock-is-never-believed-again.md) | One pause of a relay cost its agents their declared clocks. |
| [1634](bug-1634-splitter-refused-for-good.md) | A sender that had split a collection stayed refused after it was put right. |
| [1640](bug-1640-expired-token-widens.md) | An expired join token still makes missing members. |
| [1641](bug-1641-stolen-token-enrols.md) | A stolen join token enrols made-up servers. |
| [1642](bug-1642-token-crowds-out-others.md) | One API token can crowd out others. |
| [1643](bug-1643-strangers-flood-the-api.md) | Strangers can flood the API. |
| [1644](bug-1644-fingerprint-is-a-crc.md) | A member's fingerprint can be forged. |
| [1645](bug-1645-datagrams-in-the-clear.md) | Agents' datagrams are in the clear. |
| [1650](bug-1650-traffic-on-many-machines.md) | The target of 10% is missed on many machines. |
| [1652](bug-1652-answers-expire-early.md) | Answers expire before the next arrives. |
| [1653](bug-1653-relabelled-server-in-a-ratio.md) | One relabelled server makes a ratio unusable for a whole window. |
| [1654](bug-1654-late-list-makes-queries-unavailable.md) | A late list of new servers makes queries unavailable. |
| [1655](bug-1655-not-bounded-after-faults.md) | Some answers are not bounded again after the faults have ended. |
| [1656](bug-1656-claimant-takes-a-limit-away.md) | A dead server also costs the range of a claimant of its id. |
| [1657](bug-1657-half-deaf-standby.md) | A relay is called safe to restart although its standby hears only some agents. |
| [1658](bug-1658-coordinators-disagree-on-suspension.md) | Coordinators can disagree about suspending a query. |
| [1659](bug-1659-query-inherits-low-priority.md) | A query can inherit a question's low priority. |
| [1661](bug-1661-bounded-after-a-clone-starts.md) | Answers stayed bounded just after a twin was launched. |
| [1663](bug-1663-checks-that-disagree.md) | Two answers disagree with the checks of the simulation. |
| [1664](bug-1664-too-wide-under-jitter.md) | Three queries stayed too wide under 40 ms of jitter. |
| [1665](bug-1665-questions-widen-queries.md) | Standing queries were widened while clients asked questions. |
| [1666](bug-1666-late-pages-were-not-traced.md) | Pages that started late behind an outage had not been traced. |
| [1667](bug-1667-member-vanished.md) | A member's process once vanished, and a coordinator once stopped following the catalog. |
| [1668](bug-1668-zones-change-owners.md) | Zones kept changing owners on noisy data. |
| [1669](bug-1669-two-unchecked-leftovers.md) | Two old faults have not been shown to be gone. |
| [1680](bug-1680-no-test-cuts-power.md) | No test cut the power, so a missing sync would have passed. |
| [1681](bug-1681-revived-page-was-not-tried.md) | The end of a revived page had not been tried on real processes. |
| [1682](bug-1682-three-fixes-without-tests.md) | Three fixes have no test. |
| [1683](bug-1683-no-whole-audit.md) | No whole audit has passed. |
| [1684](bug-1684-no-real-chronyd.md) | No cluster had run on a real chronyd. |
| [1685](bug-1685-questions-at-full-size.md) | Questions were never asked of a full fleet. |
| [1686](bug-1686-looser-checks.md) | Some checks are looser than they were. |
| [1687](bug-1687-few-seeds.md) | The simulation has run too few seeds. |
| [1688](bug-1688-storm-not-rerun.md) | No storm in one region has checked the fix of a late silence. |
| [1689](bug-1689-conversion-is-not-exact.md) | Converting a catalog of protocol version 6 or earlier is not exact. |
| [1690](bug-1690-never-run-against-prometheus-3.md) | The match with Prometheus 3 has never been tested. |
| [1691](bug-1691-gaps-in-the-audit.md) | The audit leaves some operations out. |
| [1692](bug-1692-older-fixes-without-tests.md) | Some older fixes have no test. |
| [1701](bug-1701-follower-hangs-on-a-lost-leader.md) | Losing the leader's host left no quorum for 940 s. |
| [1702](bug-1702-upgrade-loses-queries.md) | The upgrade from 5f83fb2f deleted queries with `every`. |
| [1703](bug-1703-restore-skips-a-server.md) | A restore left out a server, and a sum of 960 was bounded at 10. |
| [1704](bug-1704-catch-up-never-ends.md) | A member that needed over 5 s to catch up never did. |
| [1705](bug-1705-reader-drowns-in-retries.md) | A coordinator on a slow link received 117 MB of a log of 4.6 MB, and never caught up. |
| [1706](bug-1706-large-inventory-never-loads.md) | An inventory of over 8 MiB was always refused. |
| [1707](bug-1707-queries-fill-a-member.md) | Admitted queries filled a catalog member's heap. |
| [1708](bug-1708-accept-loss-strands-a-member.md) | `accept-loss` on two emptied members stranded one for good. |
| [1709](bug-1709-restore-makes-servers-new.md) | After a restore, a restarted server counted as new. |
| [1710](bug-1710-restore-assumes-old-ranges.md) | After a restore, a silent server was assumed in range on the backup's word. |
| [1711](bug-1711-upgrade-changes-alerts-by-id.md) | The upgrade ended a dead server's page, and made a clear alert fire. |
| [1712](bug-1712-upgrade-ends-pages-with-le.md) | The upgrade ended pages whose group had `le="1"`. |
| [1713](bug-1713-converted-page-never-ends.md) | A converted page did not end when its server was retired. |
| [1714](bug-1714-refused-rotation-is-half-done.md) | A refused `keys rotate add` had changed half of the keys. |
| [1721](bug-1721-question-stops-coordinators.md) | One question stopped every coordinator, at every start. |
| [1722](bug-1722-questions-blind-an-alert.md) | Graphs of other metrics blinded a standing alert. |
| [1723](bug-1723-history-backlog.md) | The history's backlog filled the heap. |
| [1724](bug-1724-explain-breaks-links.md) | Explaining a long query broke the links between coordinators. |
| [1725](bug-1725-secrets-in-urls.md) | Secrets in URLs were shown. |
| [1726](bug-1726-idle-questions.md) | Idle questions at one coordinator made the others refuse new ones. |
| [1727](bug-1727-recalls-silence-a-zone.md) | Recalls of last values silenced a whole zone. |
| [1741](bug-1741-or-loses-a-group.md) | `a or b` of declared metrics dropped a group in which `a` fired. |
| [1742](bug-1742-clear-over-its-threshold.md) | An alert with `by` was clear while its own value was over the threshold. |
| [1743](bug-1743-tolerance-hides-the-holders.md) | A tolerance covered most of the servers that had the series. |
| [1744](bug-1744-failing-probe-leaves-rules-clear.md) | One failing probe left the rules about the prober's other targets clear. |
| [1745](bug-1745-many-offenders-leave-a-rule-clear.md) | A rule that held for 600 series of one server was clear. |
| [1746](bug-1746-histogram-beside-no-label.md) | One server without a label made a histogram's quantile unavailable for every group. |
| [1747](bug-1747-or-without-members.md) | `a or b` did not fire while `b` had no members. |
| [1748](bug-1748-or-absent-is-never-clear.md) | `up == 0 or absent(up)` was never clear. |
| [1749](bug-1749-restart-fires-absent.md) | A clean restart of an agent fired `absent`. |
| [1750](bug-1750-false-ties.md) | Rates were taken for an exact tie when they were not. |
| [1751](bug-1751-reboot-rule-never-fires.md) | The usual rule for a reboot was clear throughout one. |
| [1752](bug-1752-mean-of-nothing.md) | The `avg by` of a group with no series existed. |
| [1753](bug-1753-count-of-none-fires.md) | A count of none fired an alert that was multiplied by it. |
| [1754](bug-1754-or-silent-without-for.md) | `or silent` with no `for` was read as a metric's name. |
| [1755](bug-1755-largest-double-is-nan.md) | In a `min` or a `bottomk`, the largest double was taken for NaN. |
| [1756](bug-1756-declaring-changes-id.md) | `leeway metric add` changed what stored queries of the label `id` meant. |
| [1757](bug-1757-reported-includes-the-missing.md) | With partial windows, `reported` included servers that were named as missing. |
| [1758](bug-1758-maintenance-pages.md) | Maintenance of a job's only server paged. |
| [1759](bug-1759-decided-alert-is-not-usable.md) | The shipped `LeewayQueriesNotUsable` held for as long as a service had no errors. |
| [1761](bug-1761-mistaken-annotation.md) | One mistaken annotation stopped every page. |
| [1762](bug-1762-slow-template.md) | One slow template stopped everyone's pages. |
| [1763](bug-1763-page-resolves-itself.md) | After an edit, a page was resolved each time it was posted. |
| [1764](bug-1764-lent-series-end-a-page.md) | A culprit's death resolved the page of a group that borrowed its series. |
| [1765](bug-1765-silence-ends-a-kept-page.md) | Silence after a dip resolved a page that was kept firing. |
| [1766](bug-1766-page-of-an-outage.md) | A page from an outage of Alertmanager was lost. |
| [1767](bug-1767-excused-after-being-heard.md) | An excused server stayed excused after it was heard at fault. |
| [1768](bug-1768-stall-ends-a-dead-hosts-page.md) | A relay's stall resolved the page for a dead host. |
| [1769](bug-1769-new-question-forgets-a-culprit.md) | A healthy server's joining resolved a dead culprit's page. |
| [1770](bug-1770-stale-last-value.md) | A relay recalled a healthy value from before the page. |
| [1771](bug-1771-crash-loop-never-pages.md) | A crash loop never paged, not even as unknown. |
| [1772](bug-1772-cut-list-keeps-pages-open.md) | While over 100 series held an alert, none of its pages could end. |
| [1773](bug-1773-large-post.md) | One wide alert stopped every page behind a proxy. |
| [1774](bug-1774-restart-skips-a-wait.md) | With `keep_firing_for`, a restarted coordinator skipped the `for`. |
| [1775](bug-1775-endless-pause.md) | A wait could be paused without limit, so a spike paged. |
| [1776](bug-1776-return-resolves-zone-page.md) | A coordinator that returned from a cut resolved `LeewayZoneSilent`. |
| [1777](bug-1777-second-silent-zone.md) | Of two silent zones, one paged nobody. |
| [1778](bug-1778-drain-pages.md) | A drain paged `LeewayCoordinatorCannotDecide`. |
| [1779](bug-1779-wide-recovery-strands-pages.md) | A wide recovery during an outage left pages firing. |
| [1780](bug-1780-slow-alertmanager-clock.md) | An ended page fired for a day if Alertmanager's clock was slow. |
| [1781](bug-1781-new-alert-labels.md) | After a change of `--alert-labels`, the old copies of open pages never ended. |
| [1782](bug-1782-alert-put-under-a-fast-clock.md) | An alert that was put under a fast clock paged as unknown. |
| [1783](bug-1783-silent-target-without-room.md) | With no room for pages, a dead host got no page of any kind. |
| [1784](bug-1784-page-names-the-wrong-server.md) | After an edit, a page named a server that was no member. |
| [1801](bug-1801-page-held-back.md) | A daemon that was unsure of the time held back pages that it had read. |
| [1802](bug-1802-peak-bridges-a-restart.md) | `max_over_time` of a gauge bridged a restart. |
| [1803](bug-1803-hang-counts-once.md) | A target that hung for half of the time was 92% available. |
| [1804](bug-1804-windows-span-a-sleep.md) | Windows knew nothing of a sleep, a pause or a slew. |
| [1805](bug-1805-labels-fill-the-heap.md) | A large page that failed now and then killed the daemon. |
| [1806](bug-1806-failure-remembered-as-no-series.md) | An exporter's failure at the start was remembered as a time with no series. |
| [1807](bug-1807-statsd-window-spans-a-loss.md) | A StatsD window went on over a restart or a known loss. |
| [1808](bug-1808-restart-during-a-failure.md) | A restart during an exporter's failure turned a widened sum into a bounded half. |
| [1809](bug-1809-offset-of-another-time.md) | A long offset gave the result of another time. |
| [1810](bug-1810-offset-stretches-a-gap.md) | An offset or a hung read stretched the gap that a window bridged. |
| [1811](bug-1811-window-with-no-input.md) | A window was bounded over lost time if no present input could have its series. |
| [1812](bug-1812-hole-in-a-gauges-record.md) | A new window bridged a hole in the record of a library's gauge. |
| [1813](bug-1813-forgotten-counter-goes-on.md) | An OTLP counter that returned with a new start went on from its old total. |
| [1814](bug-1814-hole-in-the-access-log.md) | `error_rate` was bounded over a log with a known hole. |
| [1815](bug-1815-paused-agent-blames-exporter.md) | A paused agent said that a healthy exporter was down. |
| [1816](bug-1816-sample-after-a-gap-leaves-early.md) | The first sample after a gap left its window early. |
| [1817](bug-1817-micrometer-suffixes.md) | Some of Micrometer's meters had other names than in its Prometheus registry. |
| [1818](bug-1818-copies-fill-the-heap.md) | A checkpoint or a relabelling copied every shared window. |
| [1819](bug-1819-senders-times-expressions.md) | Many senders and many expressions filled the heap. |
| [1820](bug-1820-one-failure-erases-the-record.md) | One page with `nginx_up 0` erased the record of metrics that no query named. |
| [1821](bug-1821-one-failure-empties-a-gauge.md) | One failed read emptied every window over a gauge. |
| [1822](bug-1822-rolling-restart-adds-up.md) | Restarting agents one at a time left tolerant queries unusable. |
| [1831](bug-1831-unheard-server-has-no-series.md) | An expected or keyless server was taken to have no series. |
| [1832](bug-1832-dead-coordinator-votes.md) | A dead coordinator still voted on clocks. |
| [1833](bug-1833-inventory-retires-a-silent-zone.md) | An inventory retired running servers of a zone that was cut off. |
| [1834](bug-1834-refused-server-with-an-old-key.md) | A refused server with an old key file was left out of most answers. |
| [1835](bug-1835-failover-forgets-twins.md) | A relay's failover forgot twins. |
| [1836](bug-1836-resumed-standby-rewrites-the-roster.md) | A standby that resumed undid later changes of the roster. |
| [1837](bug-1837-expected-server-keeps-old-gauges.md) | An expected server was left out if it had once enrolled without the gauge. |
| [1838](bug-1838-ready-for-an-unrecorded-gauge.md) | A reload that added a gauge kept the agent ready. |
| [1839](bug-1839-refused-servers-share-a-place.md) | Refused servers that shared an id took turns at being left out. |
| [1840](bug-1840-one-listing-labels-the-server.md) | A label on one of a host's listings hid it from other queries. |
| [1841](bug-1841-range-of-unasked-series.md) | A range is assumed of series that were never compared with it. |
| [1842](bug-1842-new-outlier-is-forgotten.md) | A new server that was heard outside its range was assumed inside it. |
| [1843](bug-1843-relabelled-server-counts-twice.md) | A relabelled server counts in two pools. |
| [1844](bug-1844-goodbye-after-a-restart.md) | A goodbye never counted if its agent had restarted in the same outage. |
| [1845](bug-1845-resumed-relay-undoes-a-goodbye.md) | A relay that resumed undid a confirmed goodbye. |
| [1846](bug-1846-returning-relay-ends-readiness.md) | A relay's return made all its agents not ready. |
| [1851](bug-1851-two-applies.md) | Two runs of apply undid each other. |
| [1852](bug-1852-refused-rule-lost.md) | A rule that could not run lost its earlier version. |
| [1853](bug-1853-held-apply.md) | An apply that failed undid the rollback after it. |
| [1854](bug-1854-gaps-in-prune.md) | An emptied file was pruned without force, and a manifest replaced a rule. |
| [1855](bug-1855-recorded-name-hides-series.md) | A recording rule hides the real series of its name. |
| [1856](bug-1856-reader-of-a-refused-record.md) | An alert that read a refused recording rule was clear for ever. |
| [1857](bug-1857-renamed-rule-file.md) | A renamed file doubled its pages. |
| [1858](bug-1858-namesakes-swap-ids.md) | A new bound swapped the ids of namesakes. |
| [1859](bug-1859-removed-label-forgotten.md) | A label that a recording rule removes was forgotten. |
| [1860](bug-1860-moved-rule.md) | A rule that moved to another file lost its id. |
| [1861](bug-1861-series-of-prometheus.md) | Rules on series that Prometheus makes loaded. |
| [1862](bug-1862-recorded-constant.md) | A recorded constant passed every test of a label. |
| [1863](bug-1863-page-loses-server-labels.md) | A page lost its server's labels. |
| [1864](bug-1864-absent-of-a-recorded-name.md) | `absent` of a recorded name lost its labels. |
| [1865](bug-1865-offset-of-a-forecast.md) | An offset on a recorded forecast gave the present one. |
| [1866](bug-1866-rules-own-labels.md) | A rule's own labels differed from Prometheus's. |
| [1867](bug-1867-burn-rates-too-large.md) | Alerts on burn rates exceeded a limit that the manual did not give. |
| [1868](bug-1868-tab-in-a-rule-file.md) | A tab refused a file that `promtool` accepts. |
| [1869](bug-1869-small-differences-from-go.md) | Templates and Prometheus's API differed in small ways. |
| [1871](bug-1871-alerts-left-out.md) | Prometheus's API left out firing alerts. |
| [1872](bug-1872-clear-in-the-history.md) | A firing alert was clear in its history. |
| [1873](bug-1873-groups-left-out.md) | An instant query gave only some groups. |
| [1874](bug-1874-reads-go-back.md) | Plain reads went back in time after a put. |
| [1875](bug-1875-range-hides-an-outage.md) | A range showed an outage as a condition that did not hold. |
| [1876](bug-1876-watch-behind-a-balancer.md) | A Java watch behind a load balancer never left an unhealthy coordinator. |
| [1877](bug-1877-cut-list.md) | A list that was cut did not say so while a server was dead. |
| [1878](bug-1878-question-of-a-recorded-name.md) | A question of a recorded name was a successful 0. |
| [1879](bug-1879-selector-without-a-name.md) | A selector with no metric's name was an empty success. |
| [1880](bug-1880-todays-labels.md) | A range put today's labels on past values. |
| [1881](bug-1881-rank-series.md) | An end of a ranked entry succeeded while its ranking was not usable. |
| [1882](bug-1882-bad-id.md) | One bad id ended a whole watch. |
| [1883](bug-1883-backup-failover.md) | Backups and loads did not fail over from a paused coordinator. |
| [1884](bug-1884-missing-twice.md) | Each missing server was listed twice. |
| [1891](bug-1891-change-bound-drops-allow.md) | Changing a bound deleted the `allow` clause. |
| [1892](bug-1892-new-query-overwrites.md) | A new query silently replaced another. |
| [1893](bug-1893-ending-a-replaced-window.md) | *End* deleted a window that the user had not seen. |
| [1894](bug-1894-late-reply-closes-the-editor.md) | A save's late reply threw away typing. |
| [1895](bug-1895-cut-list-in-the-console.md) | The console did not say that series were left out. |
| [1896](bug-1896-every-member-at-fault.md) | Every member was counted as at fault. |
| [1897](bug-1897-absent-shown-as-one.md) | A clear `absent` was shown as 1. |
| [1898](bug-1898-history-across-an-edit.md) | One band joined two versions of a query. |
| [1899](bug-1899-warming-up-called-silent.md) | Healthy servers were called silent. |
| [1900](bug-1900-search-misses-shown-labels.md) | A search of alerts missed labels that were shown. |
| [1901](bug-1901-undefined-unit.md) | *Ask* wrote "undefined" after intervals. |
| [2001](bug-2001-frequent-adds.md) | Frequent changes of a Java watch starved its other queries. |
| [2002](bug-2002-slow-listener.md) | A slow Java listener gets only expired answers. |
| [2003](bug-2003-renamed-and-moved.md) | A file that was both renamed and moved doubled its pages. |
| [2004](bug-2004-new-file-taken-for-renamed.md) | A new rule file overwrote another team's alert. |
| [2005](bug-2005-dropped-with-a-rename.md) | A rule that was dropped as its file was renamed was never pruned. |
| [2006](bug-2006-two-versions-at-once.md) | Two versions of one file kept undoing each other. |
| [2007](bug-2007-pool-that-is-down.md) | A pool that was down left the other pools as the whole. |
| [2008](bug-2008-every-crowds-out.md) | One token can take the whole budget for `every`. |
| [2009](bug-2009-first-selection.md) | The first selection of `leeway_query_*` had only one coordinator's share. |
| [2010](bug-2010-placeholder-counts-as-declared.md) | A query of the name `__deleted` changed its stored text in a restore. |
| [2011](bug-2011-replaced-member-votes.md) | A replaced member voted beside its successor, and a split lost acknowledged queries. |
| [2012](bug-2012-rotation-leaves-out-a-starting-server.md) | A server that started between `rotate switch` and `drop` could not enrol, and no answer missed it. |
| [2020](bug-2020-fast-clock-ends-a-kept-page.md) | A page that a fast clock had closed was not kept firing. |
| [2021](bug-2021-old-answer-told-clear.md) | An old answer was told again as clear. |
| [2022](bug-2022-cut-relay-pages-its-zone.md) | Healthy servers were paged as dead when their relay returned from a cut. |
| [2023](bug-2023-one-429-delays-a-page.md) | One 429 delayed a page by 15 s, and every other one blocked it. |
| [2024](bug-2024-upgrade-strands-a-rules-page.md) | The upgrade stranded an open page whose rule had one of `--alert-labels`. |
| [2030](bug-2030-holders-that-were-never-seen.md) | A tolerance cannot see which servers had the series unless it saw them go. |
| [2031](bug-2031-and-of-disjoint-groups.md) | `a and b` of declared metrics was never clear if no group had both. |
| [2032](bug-2032-open-range-of-a-silent-server.md) | A silent server's range was open above, although it had kept to its limit. |
| [2033](bug-2033-empty-numerator-fires.md) | A ratio of gauges fired on the 0 of a sum that had no members. |
| [2034](bug-2034-unrelated-exporter-keeps-a-page-open.md) | An unrelated exporter that was down kept pages open. |
| [2035](bug-2035-shared-silence-keeps-a-page-open.md) | A server that fell silent with the one at fault kept its page open. |
| [2036](bug-2036-end-of-maintenance-hides-the-holders.md) | Servers that returned from maintenance were not known as holders. |
| [2037](bug-2037-regrouping-forgets-lost-holders.md) | A query that is regrouped forgets the holders that it has lost. |
| [2040](bug-2040-first-error-with-an-old-date.md) | A first error counted as 0 if its counter had an old `_created`. |
| [2041](bug-2041-federated-up-undated.md) | A federated `up` lost its timestamps. |
| [2042](bug-2042-dropped-sample-hides-a-loss.md) | A dropped sample of the library took with it the note of a lost amount. |
| [2043](bug-2043-gauge-windows-sample-slowly.md) | Windows over gauges missed spikes that the daemon had read. |
| [2044](bug-2044-partial-rate-not-saved.md) | A young server lost its long partial rate at a restart. |
| [2045](bug-2045-slow-read-counts-twice.md) | A read of just over one interval counted twice. |
| [2046](bug-2046-step-of-the-clusters-time-empties-rates.md) | A small step of the cluster's time makes every rate unknown for a window. |
| [2047](bug-2047-paused-relay-empties-rates.md) | A pause of a relay's machine makes its agents' rates unknown. |
| [2048](bug-2048-failure-blinds-metrics-of-others.md) | A backend that is down, or a new exporter that fails, makes healthy windows unknown. |
| [2049](bug-2049-alert-that-was-first-a-question.md) | An alert that was graphed first is still taken for a question. |
| [2050](bug-2050-unpinned-zone-delays-other-sites.md) | A failing zone without pins delays the queries of other sites. |
| [2051](bug-2051-a-dead-outvoted-coordinator-stopped-the-last-one.md) | A dead coordinator that had been outvoted stopped the last one. |
| [2052](bug-2052-a-zones-only-relay-forgets-twins-in-an-outage.md) | A zone's only relay forgets twins in an outage. |
| [2053](bug-2053-an-inventory-retires-a-server-that-only-the-standby-hears.md) | An inventory retires a server that only the standby hears. |
| [2060](bug-2060-poll-lacks-a-site.md) | An autoscaler's poll left out a silent site. |
| [2061](bug-2061-steps-with-no-answer.md) | A range showed a time with no answers as a condition that did not hold. |
| [2062](bug-2062-alerts-cut.md) | `/api/v1/alerts` listed 100 of 150 firing series without a word. |
| [2063](bug-2063-torn-instant.md) | An instant query was torn across two beats. |
| [2064](bug-2064-requests-behind-a-balancer.md) | Behind a load balancer, Java's requests stayed on a drained coordinator. |
| [2065](bug-2065-question-goes-back.md) | A kept question went back a beat between coordinators. |
| [2066](bug-2066-put-recompiles-an-alert.md) | Putting an alert again could compile it into another query. |
| [2067](bug-2067-delete-blanks-others.md) | Deleting one query made others' first reads unavailable. |
| [2068](bug-2068-streams-starve.md) | Over a token's limit of bytes, some of its watches got nothing. |
| [2069](bug-2069-wrong-watch-closed.md) | A put closed a small token's watch, and spared the largest's. |
| [2070](bug-2070-recorded-number-matches-all.md) | A recorded number matched every series. |
| [2071](bug-2071-reader-put-before-its-record.md) | One team's `apply` failed while another's was half done. |
| [2072](bug-2072-repeated-put-starves-a-delete.md) | A repeated put kept an admin from deleting the query. |
| [2073](bug-2073-plans-starve-apply.md) | One token's plans stopped everyone's `apply`. |
| [2074](bug-2074-unchanged-file-ends-pages.md) | Applying an unchanged file after the upgrade ended pages. |
| [2075](bug-2075-question-of-exported-name.md) | A question of an exported metric was refused once a rule recorded its name. |
| [2076](bug-2076-reader-loses-declaration.md) | A reader of a recorded name lost its metric's declaration. |
| [2078](bug-2078-reader-flips-between-versions.md) | A reader flips between two versions of a recording rule. |
| [2079](bug-2079-refused-rule-keeps-former-file.md) | A refused rule stays under its file's former name. |
| [2080](bug-2080-misleading-conflicts.md) | Conflicts were described wrongly. |
| [2081](bug-2081-confirmation-after-back.md) | A confirmation outlived its page. |
| [2082](bug-2082-example-replaces-the-draft.md) | An example replaced the draft for good. |
| [2083](bug-2083-maintenance-said-to-report.md) | A source in maintenance was said to have reported. |
| [2084](bug-2084-hung-status-stays-healthy.md) | A hung status left the cluster healthy and safe. |
| [2085](bug-2085-needless-advice-to-tolerate.md) | A tolerant query was told to tolerate. |
| [2086](bug-2086-new-text-with-old-state.md) | A new text was shown with the old version's state. |
| [2087](bug-2087-dashes-merge.md) | A narrow widened band looked bounded. |
| [2088](bug-2088-grouped-ranking-without-values.md) | A ranking in each group had no values. |
| [2089](bug-2089-unlabelled-group-without-history.md) | A group with no labels had no past on the chart. |
| [2100](bug-2100-selections-go-back.md) | A selection of `leeway_query_*` can go back a beat between coordinators. |
| [2101](bug-2101-crash-restarts-an-ended-page.md) | After a crash, an ended page was started again. |
| [2110](bug-2110-old-maintenance-excuses-an-alert.md) | After a restart, any old maintenance silenced `LeewayAlertUnknown`. |
| [2111](bug-2111-end-closes-a-sibling.md) | One page's end resolved another that still fired. |
| [2112](bug-2112-new-url-replays-pages.md) | A change of Alertmanager's URL paged every ended page again. |
| [2113](bug-2113-writes-within-the-limit-starve.md) | A token within its limit still stopped an admin's `apply` and delete. |
| [2114](bug-2114-selector-holds-the-history.md) | One token's selectors held up other tokens' polls. |
| [2115](bug-2115-console-stays-on-a-cut-off-coordinator.md) | Behind a load balancer, the console stayed on a cut-off coordinator. |
| [2116](bug-2116-poll-stays-on-a-cut-off-coordinator.md) | A kept-alive poll stayed on a cut-off coordinator. |
| [2117](bug-2117-cut-off-share-of-the-scrape.md) | A cut-off coordinator kept its share of the scrape. |
| [2118](bug-2118-empty-success-after-a-restart.md) | Just after a restart, a firing alert's state was an empty success. |
| [2125](bug-2125-replaced-under-the-same-name.md) | A member that was replaced under the same name voted beside its successor. |
| [2126](bug-2126-restore-took-back-newness-in-part.md) | After a restore, a restarted server still counted as new. |
| [2127](bug-2127-changing-to-one-member-lost-writes.md) | The manual's steps from three members to one lost acknowledged writes. |
| [2128](bug-2128-restore-assumed-range-of-expected.md) | After a restore, a server of the backup's inventory was assumed in range. |
| [2129](bug-2129-copy-passed-in-an-empty-epoch.md) | A copy that had run apart erased the good folders during an epoch with no transaction. |
| [2130](bug-2130-upgrade-dropped-open-pages.md) | The upgrade from 149041e4 dropped open pages. |
| [2131](bug-2131-steps-to-move-a-member.md) | The manual's steps to move a member stopped the catalog. |
| [2132](bug-2132-unsynced-record-was-built-upon.md) | A restarted member built on a record that it had never synced. |
| [2180](bug-2180-reset-in-a-stalled-cache.md) | A reset while a cache had stalled gave a bounded rate that was far too low. |
| [2190](bug-2190-cost-of-an-exception.md) | What an exception cost depended on where it was caught. |
| [2191](bug-2191-one-slip-counts-twice.md) | One pause of a host could empty its windows twice. |
| [2192](bug-2192-dead-server-is-not-paged.md) | A simulated rule on dead servers had no page for one. |
| [2200](bug-2200-questions-of-gauges-delay-queries.md) | Costly questions of gauges delayed a standing query on agents. |
| [2210](bug-2210-python-drops-unheard-zones.md) | The Python client dropped an answer's unheard zones. |
| [2220](bug-2220-withdrawals-starve-a-slow-listener.md) | A slow Java listener was still given expired answers. |
| [2221](bug-2221-scrapes-end-with-the-catalog.md) | Without the catalog, no scrape had any query. |
| [2222](bug-2222-share-counts-a-selector-twice.md) | A token within its share of the budget for `every` was slowed. |
| [2223](bug-2223-reads-give-up-before-a-long-beat.md) | With a long lease, reads gave up before the next beat. |
| [2224](bug-2224-long-requests-behind-a-balancer.md) | Behind a load balancer, backups and loads waited for a paused coordinator. |
| [2225](bug-2225-misspelt-series-of-answers.md) | A misspelt series of answers was an empty success. |
| [2226](bug-2226-list-in-brackets.md) | Grafana's list of twenty hosts was refused. |
| [2227](bug-2227-silent-coordinators-in-a-row.md) | A Java watch was slow to leave the last of several silent coordinators. |
| [2228](bug-2228-selection-between-beats-goes-back.md) | A selection of a query with `every` can go back between coordinators. |
| [2230](bug-2230-unread-series-stopped-a-reader.md) | Series that a reader of a recorded name does not select stopped it. |
| [2231](bug-2231-watches-filled-the-coordinator.md) | The watches of recorded names filled the coordinator. |
| [2232](bug-2232-apply-asked-for-each-sixteen-names.md) | An apply that changed nothing took over a minute. |
| [2233](bug-2233-first-answer-after-a-restore.md) | The first answer after a restore can take a restarted server for a new one. |
| [2240](bug-2240-pause-passes-for-a-step.md) | An agent's pause passed for a step of the cluster's time. |
| [2241](bug-2241-stall-after-a-stall-or-a-restart.md) | A stalled cache still hid a rise, after another stall or a restart. |
| [2242](bug-2242-restart-forgets-a-sleep.md) | An agent that restarted just after a sleep forgot it. |
| [2243](bug-2243-deploy-of-backends-stalls-a-page.md) | A deploy of many backends made their page unknown for seconds. |
| [2244](bug-2244-short-pause-blames-exporter.md) | A short pause of an agent still made a healthy exporter seem down. |
| [2250](bug-2250-old-record-clears-a-holder.md) | A relay's old record cleared a holder that was counted as lost. |
| [2251](bug-2251-wait-for-a-turn-hides-holders.md) | A tolerance gave up on records that it had not yet asked for. |
| [2252](bug-2252-questions-fail-beside-dead-servers.md) | New questions failed while unrelated servers were dead. |
| [2253](bug-2253-rule-of-an-unread-job-is-clear.md) | A rule about a job was clear while its only exporter had never answered. |
| [2254](bug-2254-unread-exporter-is-not-told.md) | Nobody is told that a rule's only exporter has never answered. |
| [2260](bug-2260-fresh-answer-leaves-out-a-new-server.md) | An answer between beats leaves out a server that a relay has heard. |
| [2261](bug-2261-bounded-group-leaves-out-a-new-server.md) | A bounded group leaves out a server that a relay has heard. |
| [2262](bug-2262-empty-zone-widens-other-sites.md) | An empty zone widens the queries of other sites. |
| [2263](bug-2263-late-zone-widens-bystanders.md) | A zone that is cut off widens queries that have no member in it. |
| [2270](bug-2270-renewal-follows-no-redirect.md) | Behind a redirect, pages still lapsed without the catalog. |
| [2271](bug-2271-some-rules-ask-no-agent.md) | Some alerts on each series fire across a failure that their agent saw. |
| [2272](bug-2272-first-post-revives-ending-pages.md) | A slow post revives pages as they end. |
| [2300](bug-2300-a-test-took-a-probe-for-a-write.md) | A test took the client's probe for its write. |
| [2301](bug-2301-later-gzip-members.md) | Only the first member of a gzipped page was read. |
| [2302](bug-2302-partial-counts-a-missing-member.md) | `partial` can count a member that is missing. |
| [2320](bug-2320-current-points-dropped-unsaid.md) | The history dropped current groups without a warning. |
| [2321](bug-2321-token-takes-an-agents-work.md) | One token's admitted queries kept another's trivial new alert unknown. |
| [2322](bug-2322-aggregate-charged-to-a-former-token.md) | An alert was charged for good to another token that once had the same aggregate. |
| [2323](bug-2323-key-from-before-switch-cannot-enrol.md) | A server with keys from between `add` and `switch` could not enrol after `drop`. |
| [2324](bug-2324-paused-through-a-rotation.md) | A server that was paused through a rotation stayed silent for minutes. |
| [2325](bug-2325-token-takes-a-pages-series.md) | Four plain queries of one token blinded another's older alert. |
| [2326](bug-2326-upgrade-applies-a-refused-window.md) | The upgrade put in force a maintenance window that had been refused. |
| [2327](bug-2327-blind-retry-pauses-another-token.md) | A token that wrote nothing stopped another's `apply`. |
| [2340](bug-2340-edit-keeps-an-excluded-target.md) | After an edit, `up == 0` paged for dead targets that it no longer selected. |
| [2341](bug-2341-maintenance-selector-of-a-series-label.md) | A maintenance selector with `job!=` took out the servers that it spared. |
| [2342](bug-2342-repeated-window-selects-anew.md) | Extending a window by its selector drops a server that was relabelled in it. |
| [2343](bug-2343-holders-of-a-derived-group.md) | A group's tolerance ignored its holders unless the group was a term's own. |
| [2344](bug-2344-restart-in-maintenance-fires-absent.md) | A coordinator that restarts during a maintenance fires that server's `absent`. |
| [2345](bug-2345-flapping-exporter-is-passed-over.md) | A tolerance passed for ever over a server whose exporter flapped. |
| [2346](bug-2346-name-that-has-gone-stops-a-reader.md) | A reader stayed stopped after servers had ceased to give its recorded name. |
| [2347](bug-2347-too-many-names-with-a-colon.md) | A server with very many names with a colon stops no reader. |
| [2348](bug-2348-dead-sender-ends-its-pages.md) | A dead sender's pages end after five minutes. |
| [2349](bug-2349-expected-server-is-not-paged-as-dead.md) | The rules on dead servers were clear over some of them. |
| [2350](bug-2350-replaced-instance-outlasts-retirement.md) | A page with a replaced `instance` outlasts its server's retirement. |
| [2351](bug-2351-series-that-go-before-maintenance.md) | An `absent` pages in a maintenance that began after its series went. |
| [2352](bug-2352-only-holder-of-a-group.md) | A tolerance covers the only holder of a group. |
| [2360](bug-2360-member-exits-when-it-loses-its-leader.md) | A member could exit when it lost its leader. |
| [2361](bug-2361-disk-loss-test-on-starved-cores.md) | `CatalogDiskLossIT` had unacknowledged writes on starved cores. |
| [2370](bug-2370-late-zone-widens-every-group.md) | A late zone widened the groups of other sites. |
| [2371](bug-2371-returning-relay-gives-a-whole-list.md) | A relay that took over again left out a server that the other had listed. |
| [2410](bug-2410-history-stays-with-a-former-token.md) | A query's history stayed in its first token's ring. |
| [2420](bug-2420-isolated-answer-names-no-zone.md) | A coordinator that had heard nobody named no unheard zone. |
| [2421](bug-2421-adoption-after-an-early-cut.md) | A query that awaited a zone's list delayed the zone's adoption. |
| [2422](bug-2422-too-wide-hides-a-lapse.md) | An answer that is too wide does not show a lapse. |
| [2430](bug-2430-no-position-by-default.md) | Outside systemd, a coordinator did not notice old catalog disks. |
| [2431](bug-2431-position-forgotten-with-a-new-list.md) | A coordinator forgot its position when its list of members was spelt otherwise. |
| [2432](bug-2432-new-catalog-erases-the-position.md) | Reading a new catalog erased a coordinator's position in the real one. |
| [2433](bug-2433-backups-of-nothing.md) | A coordinator saved an empty backup at each restart. |
| [2434](bug-2434-status-hides-lost-writes.md) | The status did not say that the catalog had lost writes. |
| [2435](bug-2435-newer-folders-are-marked-too.md) | The manual's way back to the newer folders could leave the catalog stopped. |
| [2440](bug-2440-blind-query-vouches-for-a-range.md) | A query that could not see a breach vouched for the range. |
| [2441](bug-2441-job-of-one-server-excuses-a-selector.md) | `job!=` still took out the servers that it spared, in a mixed fleet. |
| [2450](bug-2450-replay-judged-without-a-late-zone.md) | A gap was judged without a zone that had just returned. |
| [2451](bug-2451-long-wait-forgets-a-dip.md) | Beside a dead server, a long wait forgot a dip. |
| [2452](bug-2452-replay-asks-a-retired-server.md) | Retiring a dead server held up a page. |
| [2460](bug-2460-dead-server-holds-a-metric-that-went.md) | A dead server counted as a holder of metrics that it had ceased to give. |
| [2461](bug-2461-dead-server-stops-readers-for-good.md) | Applying again did not restart a reader that a dead server had stopped. |
| [2462](bug-2462-gaps-in-a-first-window.md) | Three short gaps in a new server's first window made an alert unknown. |
| [2463](bug-2463-dead-server-taken-to-have-every-pod.md) | A server that died before an alert by pod was taken to have had every pod. |
| [2464](bug-2464-apply-gives-up-on-its-question.md) | `apply` gave up on its question while any server was dead. |
| [2470](bug-2470-a-drop-empties-pages-windows.md) | One dropped datagram empties the windows of a server's pages. |
| [2471](bug-2471-slow-link-ends-belief-in-a-clock.md) | A slow spell of a link ended the belief in a site's clock for 17 minutes. |
| [2480](bug-2480-hopeless-query-blinds-another-token.md) | One query that could never be answered blinded another token's older alert. |
| [2481](bug-2481-rule-charged-to-a-token-of-other-servers.md) | A rule is charged to a token that has the same rule for other servers. |
| [2482](bug-2482-oldest-answer-lacks-groups.md) | The oldest step of a full history can lack some groups, with no warning. |
| [2501](bug-2501-restarted-relay-pages-healthy-servers.md) | A relay's restart paged its healthy servers as dead. |
| [2502](bug-2502-lopsided-paths-shake-a-clock.md) | A relay doubts its declared clock between coordinators with lopsided paths. |
| [2503](bug-2503-tolerance-passes-over-an-excused-server.md) | An alert on dead servers was clear over one that had not been heard. |
| [2510](bug-2510-spared-group-depends-on-a-late-zone.md) | A site's share was bounded and wrong while another zone was late. |
| [2511](bug-2511-gauge-vouches-for-series.md) | A gauge vouched for the range of the series of its name. |
| [2512](bug-2512-relay-started-on-a-slow-link.md) | A relay that started while its link was slow lost its declared clock. |
| [2513](bug-2513-statsd-gauge-window-spans-a-drop.md) | A window over a gauge that is made from StatsD went on over a known drop. |
| [2514](bug-2514-otlp-metrics-await-nothing.md) | `metrics` of `[otlp]` took names that awaited nothing. |
| [2515](bug-2515-micrometer-lacks-series.md) | Three more kinds of Micrometer's meters lacked their Prometheus names. |
| [2516](bug-2516-rotation-after-expiry-stops-a-cluster.md) | After certificates expired, `keys rotate add` stopped a cluster that still answered. |
| [2517](bug-2517-range-assumed-after-maintenance.md) | A range was assumed of a server that last reported in maintenance. |
| [2530](bug-2530-unchanged-apply-ended-pages.md) | Applying an unchanged file ended a dead server's pages. |
| [2531](bug-2531-edit-in-maintenance-fires-absent.md) | Editing a rule during its holder's maintenance fired its `absent`. |
| [2532](bug-2532-recovered-page-stays.md) | A recovered server kept its page while another at fault was dead. |
| [2533](bug-2533-tolerance-covers-the-only-member.md) | A tolerance covered the only server that an aggregate selected. |
| [2534](bug-2534-oversized-summary-blinds-another-token.md) | A query of an oversized summary blinded another token's older alert. |
| [2535](bug-2535-retiring-a-listed-server.md) | Retiring a dead server that the inventory lists leaves its pages open. |
| [2536](bug-2536-another-teams-record-ended-pages.md) | One team's recording rule ended another team's page. |
| [2590](bug-2590-python-keeps-a-worse-answer.md) | The Python client could keep an answer that named a zone which had since been heard. |
| [2600](bug-2600-a-quiet-counter-kept-its-page.md) | A page stayed open after its StatsD counter had gone quiet. |
| [2610](bug-2610-holders-of-a-renamed-group.md) | A group whose label `label_replace` made was usable without most of its servers. |
| [2611](bug-2611-page-waits-for-a-blank-term.md) | A recovered server kept its page while another part of its rule had no server left. |
| [2620](bug-2620-new-servers-inherit-a-loss.md) | A tolerant query of a rare series stayed unusable while servers came and went. |
| [2630](bug-2630-former-holders-hold-back-an-absent.md) | A rolling maintenance held back the page of an edited `absent`. |
| [2650](bug-2650-one-share-after-maintenance.md) | After a maintenance, one token's excess made another's alert `over_limit`. |
| [2660](bug-2660-dead-target-is-clear-for-a-beat.md) | An alert on a dead target was clear for a beat after its wait had passed. |
| [2670](bug-2670-upgrade-empties-windows.md) | A rate was unavailable after its agents were upgraded. |
| [2680](bug-2680-low-share-of-quiet-counters.md) | An alert on a low share of StatsD events stays unknown after they stop. |
| [2681](bug-2681-other-pages-wait-for-a-blank-term.md) | A recovered server keeps some pages while another part of the rule has no server left. |
| [2690](bug-2690-alert-not-firing-in-the-bench.md) | The bench judged an alert's state wrong. |
| [2691](bug-2691-rare-series-still-often-unusable.md) | Alerts on a rare series are often unusable while servers come and go. |
| [2701](bug-2701-up-did-not-start.md) | `leeway up` once ended before it was up. |
| [2702](bug-2702-no-members-after-a-start-without-relays.md) | After a start with no relay, answers named no missing server. |
| [2710](bug-2710-groups-outgrow-their-share.md) | One token's queries could take over a third of a coordinator's heap. |
| [2711](bug-2711-large-sets-of-tokens-share-a-number.md) | An alert that many tokens had was blinded by the queries of many others. |
| [2712](bug-2712-digests-under-an-earlier-coordinator.md) | An upgraded agent with many names was left out of a reader by coordinators that were not upgraded. |
| [2720](bug-2720-names-beyond-a-summary.md) | A reader of a recorded name misses it among very many names. |
| [2721](bug-2721-many-digests-stop-every-reader.md) | Servers with many names stopped every reader of a recorded name. |
| [2722](bug-2722-histogram-blamed-on-a-large-value.md) | An ordinary histogram's open quantile had the reason `value_too_large`. |
| [2723](bug-2723-new-holders-are-not-counted.md) | A tolerance covers new servers that have most of the series. |
| [2724](bug-2724-only-the-first-term-was-guarded.md) | An alert was clear over a failing server of its second aggregate. |
| [2725](bug-2725-a-lone-holder-decided-a-max.md) | A max or a count of groups paged when one group's only server died. |
| [2730](bug-2730-new-wait-ends-dead-servers-page.md) | A new `for` or `keep_firing_for` resolved a dead server's page. |
| [2731](bug-2731-restart-holds-back-absent.md) | After a coordinator's restart, a former holder in maintenance held back a true `absent`. |
| [2732](bug-2732-edit-after-relay-restart-fires-absent.md) | An edit paged an `absent` in maintenance, after the zone's relays had restarted. |
| [2733](bug-2733-lost-last-value-holds-other-pages.md) | A recovered server kept its page of a `topk` while another culprit's last value was lost. |
| [2734](bug-2734-restore-fires-absent.md) | A restore pages the `absent` of a server in maintenance. |
| [2735](bug-2735-bystanders-maintenance-holds-back-absent.md) | An unrelated maintenance held back the page of series that went as it began. |
| [2741](bug-2741-total-in-an-awaited-name.md) | A sum was bounded without a sender whose listed name has `total` in it. |
| [2742](bug-2742-two-more-micrometer-names.md) | A tag and a custom meter of Micrometer's lacked their Prometheus names. |
| [2750](bug-2750-one-doubt-held-every-page.md) | One series in doubt kept other servers' pages open. |
| [2751](bug-2751-a-deploy-left-old-pages-open.md) | A rolling deploy that mended errors left the old process's pages open. |
| [2752](bug-2752-a-siblings-restart-ended-a-page.md) | A dead worker's page ended when its sibling restarted. |
| [2753](bug-2753-doubt-followed-only-the-left.md) | A dead sender's page ended if its rule had `on`, or its metric on the right. |
| [2760](bug-2760-silent-holder-and-a-restart-hold-back-absent.md) | A rolling restart of coordinators let a former holder in maintenance hold back a true `absent`. |
| [2761](bug-2761-dead-holders-maintenance-fires-absent.md) | Putting a dead holder in maintenance paged its `absent`. |
| [2762](bug-2762-retired-holder-in-a-shared-window.md) | An `absent` did not page when its holder was retired from a window that others shared. |
| [2770](bug-2770-relabelled-share-ends-its-page.md) | The page of a relabelled share ended when every request failed. |
| [2775](bug-2775-page-stays-beside-a-failed-exporter.md) | A page without labels did not end while another side's exporter was down. |
| [2780](bug-2780-edit-of-a-wait-just-after-a-start.md) | A new `for` just after a coordinator's start resolved a dead server's page. |
| [2785](bug-2785-old-edit-holds-back-absent.md) | After a coordinator's restart, an old edit held back a true `absent`. |
| [2786](bug-2786-long-wait-warns-in-maintenance.md) | Maintenance raised `LeewayAlertUnknown`, or paged, for a rule with a `for` of over 30 s. |
| [2790](bug-2790-wrapped-share-ends-its-page.md) | A share's page ended when every request failed, if its test was relabelled or scaled. |
| [2791](bug-2791-a-healthy-return-left-pages-open.md) | A page stayed open after its sender came back healthy. |
| [2792](bug-2792-dead-sender-beside-a-fleet-wide-term.md) | A dead sender's page ends if its rule has a term that is not of its server. |
| [2795](bug-2795-new-alert-pages-before-all-are-told.md) | A new alert paged for a moment in a healthy fleet. |
| [2796](bug-2796-aggregates-page-waits-for-another-sides-server.md) | An aggregate's page did not end while the only server at fault on another side was missing. |
| [2797](bug-2797-new-wait-drops-dead-servers-names.md) | A page no longer named its dead servers after a new `for`. |
| [2805](bug-2805-ended-page-returns-after-a-restart.md) | An ended page came back after all coordinators had restarted. |
| [3060](bug-3060-wide-incident-of-a-mixed-condition.md) | A wide incident pages in part if no agent judges its whole condition. |
| [3061](bug-3061-late-answer-is-cleared-by-a-later-end.md) | A late answer was cleared by an end that came after its instant. |
| [3062](bug-3062-a-blind-rule-raises-nothing.md) | A rule could be blind for an hour, and raise nothing. |
| [3080](bug-3080-nameless-page-of-a-dead-sender.md) | A page that names nobody could end with its sender. |
| [3100](bug-3100-unread-input-on-a-server-without-the-metric.md) | An unread input makes its server missing from other servers' metrics. |
| [3140](bug-3140-answer-given-after-it-expired.md) | An overloaded coordinator gave out an answer that had expired. |
| [3260](bug-3260-relabelled-server-in-one-side-for-a-beat.md) | A relabelled server cost its new pool's ratios one beat. |
| [3300](bug-3300-copy-under-another-job-is-left-out.md) | A copy of an exporter that has never answered is left out of a bounded sum. |
| [3301](bug-3301-over-500-at-fault-on-one-server.md) | Over 500 series at fault on one server page nobody. |
| [3302](bug-3302-long-lists-and-old-agents.md) | An agent of version 11 was sent a long list for ever, and is said to be warming up. |
| [3540](bug-3540-many-series-of-one-server-in-a-mixed-condition.md) | Over 500 series of one server page nobody if the condition also needs an aggregate. |
| [3200](bug-3200-cluster-ends-anothers-pages.md) | One cluster ended the pages of another. |
| [3201](bug-3201-loss-is-accepted-twice.md) | A loss had to be accepted twice. |
| [3202](bug-3202-used-up-token-admits-more.md) | A join token that was used up admitted more servers after a relay's restart. |
| [3203](bug-3203-restore-loses-pages-values.md) | A restore took the values from the pages of a wide incident. |
| [3240](bug-3240-spikes-add-up-beside-bystanders.md) | One server's spikes added up to a page while others had no sample. |
| [3241](bug-3241-moved-sender-holds-its-pages.md) | A sender that is replaced on another server holds its pages for a day. |
| [3242](bug-3242-first-layout-lacks-grouped-queries.md) | A restarted coordinator's first layout lacked grouped queries. |
| [3280](bug-3280-limits-of-the-console.md) | The console could not list over 1,000 servers at fault, or find an alert by one that it does not name. The entry has 3281 to 3283 too. |
| [3220](bug-3220-server-dies-with-its-relay.md) | A server that went missing together with its relay counted for no group. |
| [3221](bug-3221-absent-of-a-label-pages-in-maintenance.md) | An `absent` of a label or a value paged for a server that lost the series just before its maintenance. *Partly open.* |
| [3222](bug-3222-partner-of-a-few-agents.md) | A page ends on an old value if a partner relay heard only a few agents. |
| [3223](bug-3223-fallbacks-are-not-admitted.md) | Admission does not count what the fallbacks of recorded names cost. |
| [3224](bug-3224-silent-zones-histograms.md) | Only a silent zone's owner knew which histograms it had. |
| [3420](bug-3420-a-held-probe-names-a-removed-subject.md) | A probe that was held for 15 ms named a subject that a plan had removed. |
| [3660](bug-3660-a-deploy-ends-a-dead-senders-page.md) | A deploy of healthy pods ended a dead sender's page. The entry has 3662 too, which is *partly open.* |
| [3661](bug-3661-another-apps-sender-is-a-successor.md) | Another app's new sender on the same server ended a dead sender's page. |
| [3520](bug-3520-relay-forgets-an-acknowledged-profile.md) | A relay forgot a profile that it had acknowledged, and never asked again. |
| [3580](bug-3580-ranking-without-a-server-that-died-with-its-relay.md) | A ranking was usable without a server that died with its relay. |
| [3600](bug-3600-relay-changed-for-a-flapping-clock.md) | A zone changed relays for a clock that came and went. |
| [3560](bug-3560-a-silent-zones-relays-flap.md) | A silent zone's relays replaced each other, with a new session each time. |
| [3561](bug-3561-last-reports-break-links.md) | The last reports of many zones broke the links between coordinators. |
| [3640](bug-3640-another-clusters-history.md) | A reused `state_dir` served another cluster's answers. |
| [3641](bug-3641-copies-were-sent-only-once.md) | Hours and transitions could stay on one disk. |
| [3642](bug-3642-a-rules-past-under-new-labels.md) | A recorded name gave one rule's past the labels of another. |
| [3643](bug-3643-transitions-of-one-instant.md) | The transitions of one instant flapped, and could end on the wrong verdict. |
| [3644](bug-3644-a-small-disk-stayed-full.md) | A small disk that had filled kept no history again. |
| [3645](bug-3645-a-truncated-table-was-not-named.md) | A read did not say that a table was cut short. |
| [3620](bug-3620-cells-that-cost-a-bit.md) | A digest's cells cost a bit each, and counted as no work. |
| [3621](bug-3621-page-lost-with-a-change-of-thread.md) | A page without a row was lost when its alert changed threads. |
| [3601](bug-3601-ranking-wastes-its-only-probe.md) | A ranked sum spent its only probe on the keys that it already watched. |
| [3602](bug-3602-discarded-profile-is-never-told-again.md) | An owner discarded a profile, and the relay never told it again. |
| [3603](bug-3603-twins-keep-an-old-mark.md) | Twins keep the mark of a range that has been widened. |
| [3680](bug-3680-twin-is-taken-for-a-relabelling.md) | For one beat after a failover, a twin was taken for a relabelling. |
| [3681](bug-3681-relabelled-without-the-catalog.md) | A server that is relabelled without the catalog is missing until that is back. |
| [3682](bug-3682-restarts-forget-a-page-without-a-row.md) | A page without a row was forgotten if every coordinator restarted. |
| [3700 to 3702](bug-3700-a-silent-zone-kept-a-server-that-had-left.md) | A server that had left was named as missing, by a late relay's list or after an early receipt. |
| [3720](bug-3720-wait-under-an-open-page.md) | Under an open page, a wait passed over a failure that another coordinator had recorded. |
| [3800](bug-3800-or-silent-fires-for-an-unusable-report.md) | `or silent` fired for a server whose report had arrived. |
| [3721](bug-3721-failure-that-no-row-records.md) | A failure that no row recorded was lost when its alert moved. |
| [3820](bug-3820-recorded-name-during-an-outage.md) | A reader left out a recorded name's series for a whole outage of the catalog. |
| [3821](bug-3821-a-late-list-erased-later-ones.md) | A late list erased a zone's later ones, and a bounded answer left a server out. |
| [3880](bug-3880-second-apply-edits-readers.md) | A second `apply` of the same file edited the readers of recorded names. |
| [3881](bug-3881-death-ends-a-windows-page.md) | The page of a window over answers ended because the server at fault had died. |
| [3882](bug-3882-death-ends-a-quantiles-window-page.md) | The page of a window over a quantile of servers could end because some had died. |
| [4040](bug-4040-an-event-between-two-steps.md) | A rule's long sum of rates left out an event that fell between two steps. |
| [4041](bug-4041-rewritten-counts-of-events.md) | A rule that counts events was blind for a window after it was rewritten. |
| [4042](bug-4042-first-apply-ends-a-ratios-page.md) | The first `apply` after an upgrade can end the page of a long ratio. |
| [4043](bug-4043-one-token-takes-all-steps.md) | One token can take all the room for steps. |
| [4044](bug-4044-too-many-series-look-like-a-gap.md) | A window over more than 1,000 series does not say why it is unknown. |
| [4060](bug-4060-a-lost-report-restarts-a-wait.md) | One lost report of the server at fault started an aggregate's wait again, so it might never page. |
| [4140](bug-4140-an-old-end-ends-a-regions-page.md) | An old end kept ending a page of a region that was cut off. The entry has 4141 too. |
| [4142](bug-4142-a-late-word-of-no-sample.md) | A wait left out a beat on a late word that no client was told. |
| [3940](bug-3940-puts-overload-the-cluster.md) | The puts that waited for an overload to end began the next. |
| [3941](bug-3941-a-little-lateness-shed-half.md) | Answers that were a little late shed half of the work, for a long time. |
| [3942](bug-3942-sealed-tables-kept-their-buffers.md) | Each sealed table of the history kept its write buffer. |
| [3960](bug-3960-a-new-server-was-not-told-so.md) | A new server whose record came before its relay had heard it again was missing for a whole window. |
| [3970](bug-3970-a-later-slot-ran-out-a-lease.md) | A wider spread made a zone's servers late for one beat. |
| [3971](bug-3971-a-takeover-prolongs-doubt-about-twins.md) | A takeover prolongs the doubt about a twin that has stopped. *Open.* |
| [4020](bug-4020-evaluators-logged-each-write.md) | Each evaluator logged every write again. |
| [3972](bug-3972-a-returning-relay-remembers-a-twin.md) | A relay that returns takes a lone agent for a twin. |
| [4000](bug-4000-unread-exporter-costs-other-pages.md) | An exporter that no server has read costs the pages of its server's other exporters. |
| [4001](bug-4001-early-receipt-through-a-new-link.md) | A relay that connects can give a goodbye's receipt early, and the server is then named as missing. |
| [4120](bug-4120-unlisted-server-is-never-in-doubt.md) | A server with too many names did not show its unread exporter in answers. |
| [4121](bug-4121-focus-moves-with-the-list.md) | The console's focus moved to another query when the list changed. |
| [3980](bug-3980-maintenance-within-a-pending-window.md) | A maintenance window was acknowledged while a region still counted its server. |
| [3981](bug-3981-apply-waits-for-each-pending-write.md) | `leeway apply` waited 2 s for each pending change. |
| [3982](bug-3982-closed-site-stops-its-region.md) | A region could never answer alone once one of its sites had closed. |
| [3983](bug-3983-read-goes-back-under-a-pending-lease.md) | A reader's timestamp went back across a cut while a new lease was pending. |
| [3984](bug-3984-new-zone-without-the-catalog.md) | The servers of a zone that starts without the catalog are left out. |
| [4360](bug-4360-lists-lapsed-during-a-sleep.md) | A coordinator that woke from a long pause left those servers out for a beat. |
| [3973](bug-3973-a-refused-server-counts-twice.md) | A server that was refused an expected id counts twice. *Open.* |
| [4100](bug-4100-a-forgotten-coordinator-acknowledges.md) | A coordinator that was forgotten while it ran acknowledged a write. |
| [4101](bug-4101-unusable-beats-after-long-cuts.md) | A few beats are not bounded long after cuts have healed. *Open.* |
| [4102](bug-4102-a-profile-hid-a-twin.md) | A twin's profile displaced its reports, and one answer was bounded. |
| [4103](bug-4103-a-tolerant-sum-of-rates-loses-beats.md) | A percentage tolerated no dead server while the others were quiet. |
| [4160](bug-4160-spikes-derived-the-roster-again.md) | After an outage of the catalog, each spike had the amended roster derived again. |
| [4161](bug-4161-the-status-waited-in-line.md) | The status went unanswered while a coordinator was behind. |
| [3973](bug-3973-a-refused-server-counts-twice.md) | A server that was refused an expected id counts twice. |
| [4200](bug-4200-notice-names-another-server.md) | A notice of a spike named another server, after an amended roster gave way to the catalog's. |
| [4180](bug-4180-a-far-coordinator-starved-its-puts.md) | A coordinator far from the catalog admitted hardly any put. |
| [4181](bug-4181-the-level-settled-where-beats-were-late.md) | In a lasting overload, the level settled where many beats were late. |
| [4300](bug-4300-history-prefers-an-unusable-answer.md) | The history gave the unusable one of two answers for an instant. |
| [4320](bug-4320-a-pushed-metric-was-never-in-doubt.md) | A sum of a pushed metric was bounded beside an exporter that nobody had read. |
| [4321](bug-4321-steps-forget-a-doubt.md) | A window over answers forgets that its steps were in doubt. |
| [4322](bug-4322-a-shared-metric-loses-pages.md) | An exporter that is down costs its neighbour's pages of a metric that both have. *Open.* |
| [4162](bug-4162-a-backlog-of-dead-connections.md) | A busy coordinator could accept no new link, for good. |
| [4201](bug-4201-unread-exporter-widens-gauges.md) | An exporter that had never answered widened the queries of plain gauges. |
| [4202](bug-4202-server-in-doubt-is-no-member.md) | A server in doubt can be missing and yet no member. |
| [4240](bug-4240-faults-from-the-check-of-version-13.md) | A tolerance covered a group's last server for a few beats. One cause is mended, and so is 4242. The rest is *open*. |
| [5461](bug-5461-two-histories-are-spliced.md) | After a rollback, two coordinators spliced histories and disagreed for good. |
| [5459](bug-5459-a-dropped-entry-showed-nothing.md) | A coordinator gave up the only copy of writes, once the old catalog had been compacted. |
| [5454](bug-5454-witnesses-were-not-believed.md) | Old disks were served if they were from before a restore, or at a new address. The entry has 5457 too. |
| [5052](bug-5052-writes-that-left-the-roster-alone.md) | A write that left the roster alone was not held for a cut-off region. The entry has 5060 too. |
| [5057](bug-5057-a-namesake-acknowledges.md) | A replacement with the same id acknowledged for a process that was only cut off. |
| [5059](bug-5059-a-read-goes-back-across-a-cut.md) | A plain read went back in time across a cut. |
| [5451](bug-5451-unsafe-restarts-were-called-safe.md) | Restarts that stopped the catalog or a zone were called safe. The entry has 5456 too. |
| [5460](bug-5460-an-old-catalog-was-served-until-a-relay-dialled.md) | An old catalog was served until a witness dialled, and witnesses learned of a write too late. The entry has 6100 too. |
| [6101](bug-6101-a-region-answers-for-ever.md) | A cut-off coordinator that was forgotten by force, or missed in a restore, answers by replaced queries. *Open.* |
| [6102](bug-6102-a-late-partial-is-not-counted.md) | Just after a cut, an answer named as unheard a zone whose partial had come. *Open.* |
| [4241](bug-4241-a-region-revives-pages-beyond-its-cut.md) | A region that was cut off kept reviving pages that had ended beyond it. |
| [4340](bug-4340-unlisted-series-that-equal-an-aggregate.md) | Most series of an overflowing list get no page if they equal the aggregate that they are held against. *Open.* |
| [4380](bug-4380-a-new-lease-lost-partials.md) | A coordinator that heard last of a new lease lost its peers' partials for one beat. |
| [4301](bug-4301-one-slow-coordinator.md) | One slow coordinator has queries shed in the whole cluster. |
| [4381](bug-4381-a-move-from-a-slot-that-came-and-went.md) | A move from a position that its session had just gained threw an exception. |
| [4260](bug-4260-clear-in-a-surge.md) | An alert was clear in a surge, and the judge says that it held. |
| [4203](bug-4203-a-change-counts-early.md) | A slow change of the roster counts before its reply says. |
| [4420](bug-4420-faults-from-the-last-check.md) | A coordinator that returned from a cut closed another region's page. The entry has 4421 to 4423 too, of which 4422 is *open.* |
| [5360](bug-5360-a-server-that-gets-no-replies.md) | With security on, a server that got no replies was left out of bounded answers. |
| [5409](bug-5409-beyond-max-servers.md) | A server beyond the limit of its join token was left out of bounded answers. |
| [5357](bug-5357-a-delayed-hello-enrolled-again.md) | One delayed hello enrolled a server again after its goodbye. |
| [5252](bug-5252-keep-hid-a-failure.md) | `keep` or `drop` hid an exporter's failure, so a sum was bounded without its server. |
| [5354](bug-5354-a-value-outside-was-told-once.md) | A late digest or a takeover lost a value outside its range. The entry has 5355 too. |
| [5201](bug-5201-an-unheard-zone-restarts-a-wait.md) | A moment without a tolerated zone started a `for` again, and the alert was clear. |
| [5202](bug-5202-overload-clears-alerts.md) | After an overload, alerts that had always held were bounded and clear. |
| [5205](bug-5205-joining-servers-hide-a-dip.md) | Servers that were joining, or long dead, let a `for` skip a beat that had failed. |
| [5653](bug-5653-spikes-beside-servers-with-no-value.md) | Spikes added up to a page beside servers that had no value. |
| [5204](bug-5204-a-wide-reading-hid-a-dip.md) | An alert on each series paged across a dip that its agent could not decide. |
| [5203](bug-5203-a-lost-coordinator-sheds-for-ever.md) | A coordinator that was lost while it shed kept the idle others shedding. |
| [5501](bug-5501-a-region-in-maintenance-hangs.md) | Putting a region in maintenance hung every coordinator. |
| [5502](bug-5502-a-deploy-beside-a-large-window.md) | A deploy beside a large maintenance window stopped all answers. |
| [5401](bug-5401-watches-stall-the-api.md) | One read token's watches stopped the API for everyone. |
| [5403](bug-5403-a-backlog-blocks-large-watches.md) | One token's backlog kept others from opening a large watch. |
| [5411](bug-5411-an-instant-query-waits-for-the-disk.md) | An instant query with `time` waited for the history's disk. |
| [5251](bug-5251-a-recorded-name-lacks-server-labels.md) | A recorded name lost its servers' labels in Prometheus's API. The entry has 6350 too, which is *open.* |
| [5258](bug-5258-a-missing-series-is-an-empty-success.md) | An instant query of a recorded name left out missing servers unasked. |
| [5254](bug-5254-a-renamed-metric-counts-samples.md) | `sum_over_time` of a renamed metric counted the agent's samples, and not the rule's. |
| [5257](bug-5257-a-dead-host-under-a-window.md) | A dead host was clear under a window over `up`. |
| [5558](bug-5558-a-dead-host-rule-with-a-job.md) | The dead-host rule was clear for ever if it tested a label that no server has. |
| [5504](bug-5504-a-living-server-pages-as-dead.md) | While over 6,000 servers were silent, one that was back still paged as dead. |
| [5505](bug-5505-a-large-zone-fills-the-relay.md) | A zone of 20,000 servers filled the packaged relay's heap. |
| [5555](bug-5555-a-ranking-raises-a-shipped-rule.md) | Leeway's own ranking raised the shipped `LeewayQueriesNotUsable`. |
| [5559](bug-5559-a-repair-pages-too-wide.md) | Mending an exporter opened a page that said `too_wide`. |
| [5266](bug-5266-a-page-names-the-innocent.md) | A page named only the innocent if the server at fault was new. |
| [5551](bug-5551-transitions-used-up.md) | One dead server used up a query's transitions, so a real outage got none. |
| [5552](bug-5552-a-deleted-querys-values.md) | The values of a deleted query could not be read. |
| [5109](bug-5109-a-minute-spans-a-beat-it-lacks.md) | A bounded minute of history spanned a beat that it lacked. |
| [5002](bug-5002-summaries-beside-their-answers.md) | The history gave summaries beside the answers that they summed up. |
| [6061](bug-6061-a-full-disk-drops-a-transition.md) | A transition that met a full disk was never recorded. |
| [5351](bug-5351-a-slew-ended-readings-early.md) | A slew of a relay's host gave bounded values from before the instant. What is left is 6300. *Open.* |
| [5353](bug-5353-slips-that-hid-in-a-doubt.md) | A short pause, or a slew by ntpd, gave wrong bounded rates. The entry has 5361, and 6301, which is *open*. |
| [5358](bug-5358-a-delayed-order.md) | One delayed order ended an agent's readiness for a beat. |
| [5359](bug-5359-an-old-agent-and-a-list.md) | An agent of version 11 was said to be warming up on a list that it could not compile. |
| [5352](bug-5352-clear-beside-a-silent-zone.md) | An alert was clear on `all` while a cut-off zone had new servers. Its interval left them out too. |
| [5356](bug-5356-a-range-before-all-disks.md) | The coordinator that restarted first, without its folder, assumed a broken range. |
| [5554](bug-5554-a-deploy-of-an-otlp-sender.md) | A restarted OTLP application left its server missing for five minutes. |
| [5157](bug-5157-an-upgrade-forgot-a-sender.md) | Upgrading an agent of 295e4b20d ended the page of a StatsD sender that had died at fault. |
| [5101](bug-5101-a-ratio-of-different-times.md) | A long ratio paged falsely, or stayed clear, once one side was newer than the other. The entry has 5253, 5302, 5111, 5256 and 6251 too. |
| [5105](bug-5105-another-hidden-query.md) | A new `interval`, or a turn to a rule's `else`, emptied its windows and ended their pages. The entry has 5263 and 5112 too. |
| [5103](bug-5103-a-lengthened-window.md) | A window that was made longer than a day lost its first day. |
| [5264](bug-5264-errors-in-a-gap.md) | Errors that a server counted while it could not be read were in no step of a long rate. |
| [5005](bug-5005-windows-in-a-cut-region.md) | With over 500 queries, a cut-off region did not page for its alerts on windows. The entry has 5058 too. |
| [5061](bug-5061-steps-of-both-sides-of-a-cut.md) | After a cut, coordinators gave bounded answers that contradicted each other. The entry has 5062 too. |
| [5110](bug-5110-a-lost-last-report.md) | A window's page ended when the last report of the server at fault was lost. The entry has 5259 too. |
| [5260](bug-5260-clear-without-seeing.md) | A window was clear over a server that was beyond a limit. The entry has 5261 too, which is *open*. |
| [6252](bug-6252-a-window-overlooks-a-living-server.md) | A window's alert was clear for good without a living server, and nobody was told. |
| [6253](bug-6253-a-groups-uneven-step.md) | A step that one side of a share's group lacked stayed in the other side. |
| [5262](bug-5262-a-windows-absence-in-maintenance.md) | `absent_over_time` of a recorded name paged while its last holder was in maintenance. |
| [5106](bug-5106-a-trial-under-a-rules-name.md) | A trial query under a rule's name left its values in the rule's window. |
| [5107](bug-5107-one-of-two-confirms-a-gap.md) | One coordinator of two took the other's lost steps for a gap, and ended a page. |
| [5113](bug-5113-a-rolled-back-rule.md) | A rule that was rolled back could not fire. |
| [5255](bug-5255-an-idle-ratio.md) | The ratio of an idle service paged as absent. The entry has 6250 too. |
| [5154](bug-5154-each-page-cost-all-the-silent.md) | Beside many silent servers, a wide incident hung the coordinators, or no page was posted. The entry has 5503 too. |
| [5301](bug-5301-a-hung-disk-stopped-every-page.md) | A hung disk stopped every page. |
| [5003](bug-5003-firings-without-rows-were-dropped.md) | A snapshot, a restart or an edit resolved a page that had no row. The entry has 5004, 5051, 5055, 5303, 5305, 5306, 5308, 5309, 5311, 5313, 5316 and 5651 too. |
| [5001](bug-5001-senders-ended-pages-that-they-did-not-know.md) | Senders ended the pages of a cut-off region, of a restore and of another cluster. The entry has 5054, 5056, 5151, 5307, 5312, 5314 and 6002 too. |
| [5053](bug-5053-alerts-lacked-pages-without-rows.md) | `ALERTS` lacked the pages of an outage. The entry has 5102 and 5304 too. |
| [5310](bug-5310-a-new-server-was-forgotten-with-its-relay.md) | A server that joined and died in an outage was forgotten with its relay, and its page ended. |
| [6200](bug-6200-a-restored-page-keeps-old-excuses.md) | A restored page excuses a server that was at fault after its backup. |
| [5455, 5153](bug-5455-large-backups.md) | A backup failed once profiles passed 15 MB, and one from an incident could not be restored. |
| [5452, 5104](bug-5452-the-clusters-name.md) | The right backup after a wrong one, or deleting `timeline` after a restore, lost the history and the steps. |
| [5453](bug-5453-two-backups-were-mixed.md) | The right backup after an older one left the older fleet in force. |
| [5458](bug-5458-a-restore-confirms-retirements.md) | A restore confirmed the automatic retirements. |
| [5152](bug-5152-a-step-of-half-a-roster.md) | A restore stored a step by the roster from before it. |
| [6150](bug-6150-steps-were-in-no-backup.md) | The steps of windows were in no backup. |
| [5155](bug-5155-an-old-client-erases-settings.md) | An older `leeway settings` erased the settings that it did not know. |
| [5464](bug-5464-a-prune-ends-a-page.md) | `apply --prune` of a cut file ended a page, and exited with 0. |
| [5462, 5114](bug-5462-copies-of-the-history.md) | History stayed on one disk after a folder was rolled back, and nothing showed unfinished copies. |
| [5410](bug-5410-a-waiting-deploy-pauses-another.md) | A deploy that only waited for its turn ended another's maintenance. |
| [6151](bug-6151-a-large-restore-never-ended.md) | A restore of the largest catalog ran out of heap, or began again for ever. |
| [6730](bug-6730-a-backup-erased-a-better-one.md) | A scheduled backup replaced a better one, amid a restore or after a second loss of steps. The entry has 6731 too. |
| [6732](bug-6732-a-full-disk-repeated-the-backup.md) | With its own disk full, `leeway backup` kept the coordinators busy, and blamed them. |
| [6733](bug-6733-a-repeated-restore-brings-no-steps.md) | The steps of a restore that is run again are read only after a restart. It is open. |
| [6032](bug-6032-query-add-undoes-labels.md) | `query add` undid another's change of labels. |
| [6069](bug-6069-an-inventory-acknowledged-early.md) | An inventory load was acknowledged before it counted. |
| [6033](bug-6033-an-autoscaler-told-zero.md) | An autoscaler was told 0 while every server was missing. |
| [5408](bug-5408-a-late-forget.md) | A retried `source forget` ended a later page. |
| [5402](bug-5402-apply-beside-a-hung-coordinator.md) | `apply` failed at every run while the first coordinator hung. |
| [5404](bug-5404-exit-codes-after-a-change.md) | A command exited with "nothing was changed" after a change. The entry has 6031 too. |
| [5405](bug-5405-a-check-passes-what-a-put-refuses.md) | A check and a dry run passed what the put refused. |
| [5406](bug-5406-a-refused-watch-for-ever.md) | A watch that got a 413 was sent again for ever. |
| [6034](bug-6034-prometheus-api-drops-retry-after.md) | Prometheus's API dropped `Retry-After`. |
| [6062](bug-6062-lingering-servers-block-the-inventory.md) | Servers that were unlisted but alive added up until every load was refused. |
| [6068](bug-6068-a-drained-survivor.md) | A drained coordinator that was the last one alive turned clients away. |
| [5553](bug-5553-guides-that-did-not-work.md) | The guides did not work as written. The entry has 5556 and 5557 too. |
| [6001, 6004 and 6005](bug-6001-a-cut-off-pair-keeps-its-zones.md) | Two coordinators that were cut off together kept their relays, their scrapes and any new zone. |
| [5315](bug-5315-a-wait-is-lost-with-its-thread.md) | An alert on a window lost its wait when its evaluator hung. |
| [5407](bug-5407-lists-of-names-hold-the-workers.md) | Two lists of names held up every other token's instant queries. |
| [5560](bug-5560-an-outage-had-no-row.md) | The list of transitions hid an outage of all coordinators. The entry has 5604 too. |
| [5601](bug-5601-a-cut-list-passed-for-whole.md) | Cut lists of alerts and of their servers passed for whole. The entry has 5603, 5608 and 5609 too. |
| [5602](bug-5602-transitions-that-never-happened.md) | The history listed transitions that never happened. |
| [5605](bug-5605-a-window-looked-whole.md) | The console showed a window as whole, and as having no servers. The entry has 5606 too. |
| [5607](bug-5607-small-untruths-of-the-console.md) | Small untruths of the console. The entry has 5610 to 5615 too. |
| [6600](bug-6600-namesakes-of-all-admit-themselves.md) | Namesakes of all the coordinators acknowledge writes while the old ones answer without them. |
| [6601](bug-6601-a-spare-waiver-ends-a-later-wait.md) | A spare `skip-witnesses` file stayed, and ended a later wait on old disks. |
| [6700](bug-6700-a-left-out-metric-was-unknown.md) | A failed flag made a metric unknown for good, though `keep` or `drop` left it out. |
| [6701](bug-6701-a-share-of-good-requests-is-never-clear.md) | An alert on 99.9% of good requests is unknown for good, though nothing fails. The entry has 6980 too, which is *open.* |
| [5652](bug-5652-a-fleet-window-does-not-page-in-a-cut.md) | A rule of the whole fleet on a window, by region, does not page inside a cut. *Open.* |
| [5265](bug-5265-a-long-ratio-names-no-server.md) | The page of a long ratio names no server. |
| [6003](bug-6003-an-edit-in-a-one-way-cut.md) | One edit at the start of a one-way cut stops the region's answers until it heals. |
| [6063](bug-6063-a-zookeeper-that-refuses-entries.md) | An own ZooKeeper that refuses entries is called healthy. |
| [6064](bug-6064-a-lost-revision-stays-in-the-history.md) | After an own ZooKeeper has lost writes, one revision names two expressions in the history. *Open.* |
| [6067](bug-6067-a-full-disk-makes-an-upgrade-a-loss.md) | One full disk of two turns the seconds of an upgrade into lost steps. |
| [5108 and 5156](bug-5108-restored-steps.md) | After a restore, a slow disk hid steps for good, and a window was bounded across the outage. |
| [6351](bug-6351-a-test-leaked-its-udp-ports.md) | A test of links leaked its UDP ports, and timed out now and then. |
| [6030](bug-6030-a-restarted-histogram-replayed.md) | A restarted OpenTelemetry application replayed its old exponential histogram. |
| [6035](bug-6035-restart-of-an-observable-counter.md) | The restart of an observable OpenTelemetry counter went unseen. |
| [6060](bug-6060-a-crash-forgot-a-new-sender.md) | An agent's crash or full disk ended a dead sender's page. |
| [6065](bug-6065-a-rotation-hid-a-refused-server.md) | A rotation of keys hid a server that was refused. |
| [6066](bug-6066-narrowed-pins-kept-a-member-out.md) | An enrolled server could not rejoin after its zone's pins were narrowed. |
| [6630](bug-6630-a-page-of-an-outage-beside-a-dead-region.md) | Beside a dead region, a page that came and went in an outage of the catalog never ended. |
| [6632](bug-6632-a-dead-zone-pauses-a-wait-after-a-restart.md) | After a restart during a `for`, a long dead zone keeps a healthy alert unknown. |
| [6660](bug-6660-days-of-loading.md) | An SLO's windows of days were unknown beside a dead server. |
| [6661](bug-6661-long-rates-take-more-room.md) | The agents' own long windows take the room of needed ones. |
| [6352](bug-6352-a-test-ordered-from-an-ended-run.md) | A test's relay gave its order to an agent's run that had ended. |
| [6353, 6354, 6355 and 6356](bug-6353-what-four-mends-left.md) | Four mends each left a narrower case. All but 6353 are *open*. |
| [6357](bug-6357-show-pressed-early-lost-the-query.md) | The console's history lost its query and span if Show was pressed before the first reply. |
| [6760, 6761](bug-6760-unlike-servers-in-maintenance-hang.md) | Maintenance of servers with unlike profiles hung the coordinators. One case is open. |
| [6762](bug-6762-a-second-window-pages-an-absent.md) | An `absent` paged in the second of two maintenance windows. |
| [6763](bug-6763-an-empty-window-restarts-a-wait.md) | A window that has lost all its steps starts its wait again. |
| [6790](bug-6790-a-cut-list-dropped-later-transitions.md) | A cut list of transitions left out later ones. |
| [6358](bug-6358-a-page-changed-its-number-with-its-row.md) | A page that was sent without its row could get another number with it, and so page twice. |
| [6359](bug-6359-the-bench-lacked-two-new-settings.md) | The bench gave relays and coordinators other JVM options than a release does. |
| [6950](bug-6950-a-last-retry-hid-the-wait.md) | A write that waited out the client's timeout could fail without saying when to try again. |
| [6951](bug-6951-every-poll-went-through-every-zone.md) | While a coordinator was down, every poll of the others went through every zone. |
| [6952](bug-6952-unpaced-puts-stalled-a-million.md) | The puts that go unpaced stalled the coordinators of a million servers. |
| [7160](bug-7160-a-moved-coordinator-waits-unseen.md) | The status is healthy while a moved coordinator takes no write. The entry has 7161 too, by which a long name could not be forgotten. |
| [6360](bug-6360-a-late-write-lacks-its-pages-number.md) | A page that was sent without its row can still get another number with it. |
| [6800](bug-6800-two-lists-of-values-read-alike.md) | A profile took two lists of a label's values for one if their texts were equal. |
| [7130](bug-7130-a-late-report-never-counted.md) | A late report that was put off never counted, so a tolerant alert did not page. |
| [7040](bug-7040-waiting-puts-restart-an-overload.md) | Puts that had waited through an overload came in at once when it ended, and began another. |
| [7131](bug-7131-a-better-answer-with-more-groups.md) | A better answer is dropped if a late report adds groups to it. *Open.* |
| [7041](bug-7041-a-first-reply-looked-like-a-lag.md) | Over long links, a relay's first reply from a near coordinator widened its zone's short rates. |
| [7190](bug-7190-a-mixed-summary-beside-unavailable-answers.md) | The history gives a mixed summary beside the unavailable answers in it. *Open.* |
