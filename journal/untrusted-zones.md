# Untrusted zones

## The problem

A relay can work out fleet-wide results from its filters ([bug 518](bugs/bug-518-relays-learn-totals.md)). Two attempts to hide them from every zone were given up, since they lost half the notices or missed tight bounds.
Both charged the whole fleet for a risk that is mostly in a few sites, whose machines others can reach.

## The design

Only a zone that is marked pays. Its subjects get exact rules whose listings follow from the queries alone, it gets no targets, and it is never probed. The other zones are planned as before.

| question | options | choice |
| --- | --- | --- |
| Where is the mark? | A new field would change the certificate, the link, a command, the snapshot and the backup. | A pin of a label that no server has. Pins already travel that way, and are recorded before a zone enrols anybody. |
| Where is it applied? | Each kind of term has its own rules, and a new kind could forget. | Where a subject's rule and target are handed out, and where a probe gets its number. |
| How is a quantile counted? | A window around the result gives that away. | Every value exactly, up to 500 members. Beyond that, bins of 0.2% over all values. |

`RelayLearnsTest` runs eight kinds of query twice, with the other zone's values seven times as large. The marked relay is sent the same rules, targets and probes in both, and an unmarked one is not. Every answer is bounded.
`./leeway simulate --hardship UNTRUSTED_ZONES` kept every promise for seeds 1 to 16, and with `--series` for 1 to 12.

## What it costs

Each row is one run of `leeway replay`, on a workload from `leeway bench generate --seed 5181`, with a temporary patch that marked the zones. Reports are in percent of streaming. No run had an offence.

| workload | zones marked | reports | kB/s at coordinators | bounded answers | notices |
| --- | --- | --- | --- | --- | --- |
| `--sources 3000 --seconds 60` | none | 2.58 | 37 | 8,250 | 1,506 |
| | one in four | 2.58 | 44 | 8,250 | 1,116 |
| | all | 2.47 | 60 | 8,250 | 0 |
| `--series --sources 1500 --seconds 100` | none | 2.73 | 93 | 6,201 | 0 |
| | one in four | 3.52 | 157 | 6,197 | 0 |
| | all | 5.34 | 305 | 6,201 | 0 |

With gauges, the moves that are no longer sent pay for the exact digests. Estimates miss a marked zone's moves, so the share of looks that were off the present truth rose from 2.7% to 4.9% and 10.2%.
Four answers of series were widened with one zone in four marked, which was not traced. It was not run at full size.

## What is left

The zone is still asked for the servers behind an alert that fires, for replays during a wait, and for a second instant when an answer is too wide. Each tells one bit about a result.
The market still gives the zone a share of each sum's width, which it does not use.
