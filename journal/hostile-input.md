# Hostile input

## The problem

A state machine that throws stops its process, which is right for a bug and fatal if a peer can cause it. The catalog
makes it worse: every coordinator reads every entry at every start, so one entry that cannot be read stops the cluster
for good.

## How we looked

Random bytes seldom get past a decoder, and almost never name a live session. So beside the targets that take bytes
there is `liar`, which runs a small simulated cluster and uses the fuzzer's bytes to choose how one zone distorts its
own real messages. It manages about 35 runs a second, against 10,000 to 280,000 inputs for a decoder, and found the
only way for a relay to stop a coordinator. [docs/internals/fuzzing.md](../docs/internals/fuzzing.md) lists the targets.

| target | inputs | | target | inputs |
| --- | --- | --- | --- | --- |
| `packet` | 25.7 million | | `snapshot` | 2.1 million |
| `frame` | 10.3 million | | `input` | 1.8 million |
| `datagram` | 9.3 million | | `config` | 91,000 |
| `log` | 4.0 million | | `liar` | 39,000 runs of 6 beats |
| `query` | 3.8 million | | | |

The command is `testing/fuzz/run`, which prints these counts.

## What was found

| by | what | now |
| --- | --- | --- |
| `query` | JSON can spell half of a surrogate pair. It was accepted in a regular expression, written to the log as `?`, and was then a syntax error for every reader. | refused |
| `query` | RE2/J never finishes compiling some ranges under `(?i)`. | `(?i)` is for ASCII only |
| `liar` | A digest with an enormous reading overflowed a sum, and the coordinator threw. | such a value costs the relay its link; [there was a second way](damage-stays-local.md) |
| `liar` | An absurd time from a relay overflowed an agent's clock, and it sent alarms that could not be decoded. | ignored |
| `liar` | A relay can enrol an id before its owner does. | by design, and stated in SECURITY.md; the target allows for it |
| `snapshot` | A zone whose number was not its place was read, and threw later. | malformed |
| a test | Vert.x queues pipelined requests without limit: a client that never read grew the heap by 90 MB in 20 s. | closed at 32 |

## Wrong guesses

- **That a linear-time engine makes regular expressions safe.** Nested counted repeats explode when compiled, so their
  size is estimated first. Even the 400 instructions then allowed, run over 60,000 ids, stopped a coordinator for 6.5 s
  on a busy machine. So the catalog also charges a pattern for each value that it must try, which allows about a seventh
  of that. A plain list of values needs no engine, and is a set.
- **That a client that never reads ties up replies.** It was the requests that piled up.
- **That a tight bound needs a budget.** It cannot cost more than one report a source and beat. `every` can cost 16.

## Not done

Coordinators are trusted, so nothing distorts what they say. A restore's JSON is not fuzzed. A write token can still put
one costly query after another, and links to a coordinator's port are limited for each zone but not in all.
