# Charging a pool for the slack that it uses

Partly replaced by [cells](cells.md), which keeps the charge and measures noise at the coordinator. This entry describes the code at `4751128b`.

## The problem

Estimates add about 0.25 of reports on `kestrel` and 1.3 on `noisy`, which took both over their targets (1.8 and 4.7). So beats had to
become cheaper. We counted the cause of every report in a replay. On `kestrel`, without estimates:

| pools | of which egress | frames | bands | scale factors | probes |
| --- | --- | --- | --- | --- | --- |
| 1.12 | 0.81 | 0.35 | 0.12 | 0.06 | 0.03 |

The same count showed that **76% of values were allocated by an assumed noise** of 2%. A source's noise travelled only in its own update,
and since [group reports](group-reports.md) most sources have just one, made before the relay knows it.

Figures are `coordinator_reports` without estimates, from one replay each of 60,000 sources: `kestrel` with seed 401 and `noisy` with 402.
Most are of the 18 s after a warm-up of 30 s. The variants were temporary patches.

    ./leeway replay --workload w --estimate-budget 0

## Knowing the noise made it worse

A subtotal now carries its group's noise, and a source is passed on once when its noise becomes known. That took 0.07 off `kestrel`, and
**added 0.2 to `noisy`**. A numpy model of one sum over 3,000 zones showed why. These are reports for each group and beat, with overbooking made exact:

| | everyday noise, groups of 1 | groups of 5 | three times the noise, groups of 1 | groups of 5 |
| --- | --- | --- | --- | --- |
| assumed noise, charged for all slack (before) | 0.334 | 0.259 | 0.485 | 0.467 |
| true noise, charged for all slack | 0.280 | 0.244 | 0.507 | 0.506 |
| assumed noise, charged for a fifth and what is used | 0.282 | 0.244 | 0.477 | 0.467 |
| **true noise, charged for what is used** | **0.254** | **0.229** | **0.461** | **0.459** |

The old rule gave a noisy group nothing, since slack would seldom save it a report. But a group that is reported uses no width, and
overbooking gives that width out again. So its slack also seldom costs anything. The assumed noise had hidden the mistake.
`MarginalSavings` now divides by the width that is expected to be used. Its weight for a group's size is gone.

## The real system still gained little

We printed the share of its width that each large sum used, beat by beat. On `noisy` it was 25 to 60% for twenty beats. There were two causes.

- **Shares added up to more than 1.** Each coordinator set its new claim against the others' old ones. When all claims rose together, answers
  used up to 180% of their width until the next plan. It now uses the claim that the others know.
- **Overbooking remembered that for long,** in a running variance. It now goes by the most that was used in the last eight beats, and
  grows by at most a quarter at a plan. Large sums use 80 to 90%.

## A large group's move is mostly misplaced

A group's move is shared among its members' centres by their variances. In a rack or a site, that moves the centres of a few large
servers whose own pools were in order. Moving a group of eight or more only part of the way saves about 0.035 on `kestrel`.

After that, groups are a better buy. A source must now do the work of 2.2 pools, not 1.5, to be passed on in their place. That saved
about 0.025 on `kestrel`, and 0.1 on `noisy` (seed 176) together with a smaller shift.

## Results

| | `kestrel` | `noisy` |
| --- | --- | --- |
| before | 1.67 | 3.4 |
| with all of this | 1.44 | 3.15 |

These are runs of 94 s with estimates, less what the estimates cost. The last figure is of the code before that threshold changed.

## What failed

- **Passing on a spike's source in place of its groups' maxes,** with a kept band meaning only the members that are not updated. Bands
  cost less, but `noisy` cost 0.1 more. We think that is because a group reported for its max also mends its pools for nothing.
- **Passing on a source whenever it mends its pool** (and no weight for size): 1.80 on `kestrel`.
- **Forecasts that trust the last value more:** 0.01 less on `kestrel`. It would cost on white noise, so it was left.

Not tried: a standby relay's heartbeat at every beat is 0.056, and could be asked for only when it is needed. A coordinator also goes by it
to tell whether it is cut off, so we left it.
