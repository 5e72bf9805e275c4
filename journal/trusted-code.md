# A small trusted core

## The problem

To believe `bounded` for a sum, a reader had to follow it through the relay's scheduling, the choice of updates, the
coordinator's caches and its timing of partials: any of them could have made a false claim. A pool's claim was computed
twice. The relay kept running totals in `UpdateSelector`, the coordinator added up centres in `ZoneEvidence`, and only
tests said that the two agreed.

## Options

1. **Mark the existing classes as trusted.** Nothing shrinks, since `UpdateSelector` and `LocalAggregator` mix safety with policy.
2. **Check answers afterwards.** A coordinator has no readings to check them against. Only the relay does.
3. **Propose, then check** (chosen). Policy code makes a proposal, and one small class at each tier makes the claim:
   `DigestChecker`, `LocalEvidence` and `Certifier`. The relay checks a digest by running the coordinator's own `Claims` on it.

The simulation's runs and the replays' figures are the same before and after.

## Size

We count each file that holds a step of [the argument](../docs/internals/soundness.md), or that could falsify one by what it passes
on, with `wc -l`: comments and imports included. The encoding, the parser and the catalog are left out of both counts.

| | files | lines |
| --- | --- | --- |
| before (25e25b6) | 50 | 6,827 |
| after | 36 | 3,562 |

- In both: Source, GaugeTracker, History, ClockSync, TimeFix, WallClock, Metric, Interval, Range, Sum, Bound, MemberSet,
  TermSummary, TermResult, Result, Answer, Digest, Sample, PoolPlan, SourceSet, SourceReport, InstantSamples, RelaySession,
  DigestValidator, PositionMap, ZoneEvidence, GroupEvidence, Partial, PartialMerger, MemberSetCache.
- Only before: Filter, Relay, SourceState, SourceTable, ReportCollector, ReportCollectors, DigestBuilder, UpdateSelector,
  Centres, RelayManager, OwnedZone, LocalAggregator, Round, Rounds, QueryEvaluator, AnswerBuilder, LiveTerm, LiveGroup,
  LiveQuery, TermRegistry.
- Only after: SessionState, Claims, DigestChecker, LocalEvidence, Certifier, ResolvedTerm.

The trusted *packages* are larger than this path, since they also hold the other aggregates, alerts and the query language.

## What it cost

The coordinator used to work out each group's sum as its zone's digest came in, guessing from the last beat what would be
asked. That cache lived inside the trusted classes, and we removed it. A relay now adds up each pool twice, once to choose
updates and once to check.

## Since then

[Group reports](group-reports.md) added `Centres` and `GroupReport` to the path, and answers with missing members made several of
its files longer. The same list with those two came to 38 files and 4,231 lines, without the new classes for missing members.

At `d44aaec1`, after series, formulas and shared queries, those 38 files and `RunningSummaries` have 4,933 lines. That is 72% of the 6,827 that we began with, so the aim of half is
no longer met. The trusted packages as a whole have 164 files and about 14,700 lines, of which `model` has 8,000.
