# A report says how much lag it covers

## The problem

Noisy data over long links had become much less usable since `bbc28c73`. The cause was the fix of [bug 210](bugs/bug-210-slewed-and-paused-clocks.md): every reading covered the 15 ms before its instant, in case its agent's clock lagged by as much.
A gauge that changes five times a second then spans a change on one server in thirteen, and on white noise that is too wide for most sums. A good clock on the relay did not remove it.

## The rule

The 15 ms were a promise of the protocol, and are now a field of the report. A report says for how long before its instant its readings held, and counts if it seems late by no more than that. Any cover is then safe, and its length is only a matter of cost.

- A gauge that has not changed covers that time for nothing, up to 255 ms. So a busy relay accepts most of the reports that it reads late.
- Across a change, an agent covers 1 ms. If that costs it a second report it covers four times as much, and the cover then shrinks by 3% a beat (`LagCover`).
- An agent whose gauge steps within 1 ms of its readings asks the time, since drift of up to 8 ms would otherwise span the step.

These are replays of `--planet --profile white_noise` with 6,000 sources for 60 s, seed 21, and `--clock-error 1ms`. Each is one run, and none had an offence. The last two steps above were measured only together.

| | bounded | reports | sources send | with `--relay-clock-error 1ms`: bounded | reports |
| --- | --- | --- | --- | --- | --- |
| `bbc28c73`, which a paused host could deceive | 85.5% | 5.65 | 12.24 | | |
| a cover of 15 ms | 59.8% | 5.89 | 12.41 | 76.2% | 5.59 |
| a stated cover | 78.4% | 5.50 | 12.35 | 99.2% | 4.92 |

By reading, the rest of the gap is the [proof of time](time-is-proved.md), whose margin of 5 ms widens the readings of a zone that has no clock. We kept it, and it now grows with the path's jitter, up to 20 ms.
The unused part of the 15 ms used to be a margin too. In its place an owner asks up to 24 times for a digest that proves the time, where it asked eight times.

A replay of `planet` (6,000 sources, seed 11) had reports of 2.29, with the flat data path too. The 2.12 and 2.56 from before and after the proof of time are of another seed.

An agent that believed its own wall clock at first still covered 15 ms, since its lag could hide in the drift since its last round trip. It now dates a report by the wall clock and that round trip's lead over it, and covers as little as any other.
A replay of `kestrel` with 14,000 sources then needed no retries: sources sent 11.31 against 11.51, and reports were 1.42 against 1.51. Readings of series cover 15 ms, and claim no more.

## Two wrong answers on the way

A hundred seeds with frozen agents and relays together found two, both in reports that had been dated again. By reading, each could happen before, and a longer claim of cover or a longer wait made it likelier.

- **Seed 11046.** A relay stood still twice, and learned of part of the lag. A frame from between the pauses then proved a time that had been told after the second. If a relay has lately told a time that it now knows to lag,
  only a frame sent after the report can prove it. Such a report also covers the whole 15 ms, and is credited with no more.
- **Seed 11013.** An agent with a declared clock kept the latest end of a time that a lagging relay had told, since the right time overlapped it. It now drops what its relay no longer claims to know, as other agents did.

Seed 2300241 later showed that the first mend was too narrow. An agent stood still for 3.4 s before an instant, and its relay for 0.57 s after it, which the relay had not yet learned when it told the time.
The agent counted back from that time, and so began its reading 0.57 s late, and a frame from before the relay's pause proved it. Now only a later frame proves any report that was dated again.
The beat's stamp thus no longer serves a digest with such a report. What that costs under a busy owner has not been measured.

## chrony without being told

Relays and agents ask chronyd wherever its config file exists. We first meant to believe any error that it gave. But chronyd knows nothing of a pause of its virtual machine until its next poll, and a believed clock is checked only to within the trip to the owner.
That would have given up, by default, what the proof of time had won. So a measured error is used only where it narrows the time by over 30 ms, and not for 1,024 s after a heartbeat seems to come 5 ms faster than any before.
`MeasuredClockTest` pauses such a relay for 12 to 120 ms. What stays assumed is a shorter pause, or one that a slower path hides from the same moment on. No cluster has run on a real chronyd.

A zone's owner makes a standby active, once, if only that one has a clock. **An agent's clock does not serve its site,** since one server could then misplace all the others' readings.

[The ceiling on traffic](traffic-ceiling.md) came later.
