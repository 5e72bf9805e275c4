# OTLP collections that come in parts

Superseded by [otlp-without-guesses](otlp-without-guesses.md).

## The problem

One collection arrived as two requests, 200 ms apart. The agent published whatever it had at its next sample, so a sum of 200 was bounded at 100 in 8 answers
of 33, and a rate was wrong in 13. OTLP marks no end of a collection. A batching collector can send the rest seconds later, and after the next one has begun.
So a series that is left out may be gone, idle or late, and nothing says which.

## The options

Only the last was built. The others lost by argument.

| option | why not |
| --- | --- |
| Wait a fixed time for the rest. | A split that is any longer gives the same wrong answer. |
| Publish a collection when the next begins. | Every value is a push older, and a part that is reordered or lost still passes for a series that has gone. |
| Let each series stand by itself, as Prometheus does. | A sum mixes two collections, and a series that has gone is counted for `max_silence`. |
| Buffer every collection for `max_silence`. | Everything is 10 s old, and the memory is the sender's to choose. |
| Learn whether a sender splits, and trust it until it does. | The first slow split is answered wrongly. |
| **chosen:** wait for quiet, and then for any series that is left out | See below. |

A collection closes when its requests have stopped for 0.5 s and it has every series that its sender has sent within `max_silence`. The quiet covers a part that has only
new series, which nobody could know to wait for. The wait covers any split up to the one limit that the operator has declared. After a second the metric is unknown, so
the old collection does not stand in for the new one for long.

Deltas cannot be treated so, because a sender leaves out those that are zero. They are awaited only for five minutes after one has come late. A late delta counts, and starts the windows again.

## What it costs

- A pushed value is half a second older, and a new sender is unknown until its second collection, since nothing says what to await in its first.
- When a gauge loses a series, its metric is unknown on that server for up to `max_silence` and one push. If that happens more often, it is never known.
  A sender can avoid this with the flag for no recorded value. Doubting only that one series would keep the other groups bounded, and would be the next thing to build.
- A new counter of a sender that has ever split or left out anything may be old, so its first value is a rise of anything from none to all.
- A delta that is over 0.5 s late for the first time is not counted until it comes.

## Wrong guesses

The [fuzzer](exact-agent.md#the-fuzzer) found both within a minute.

- Keeping only the latest closed collection looked enough, since the old code sampled too. But a repeated request can hold one open until the next replaces it, and then two close
  between samples. `max_over_time` missed a sample that the agent had been sent, in 8 histories of 800. Now all are published.
- The mend for that gave windows the samples of collections that never became whole. An `offset` then played such a collection back as if it were, in 19 of 800.

A review by reading then found five more, all in fields that the fuzzer does not send. A counter that came back after the flag for no recorded value was taken to be new, which I had
just introduced. Two senders with one resource overwrote each other's gauges, a restart went unseen when the new total had overtaken the old, a refused request left a hole in the windows, and a sender
whose clock had gone back was forgotten while it was still pushing.
