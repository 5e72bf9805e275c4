# Bug 1260: a step of the host's clock gave wrong OTLP rates

Superseded by [otlp-without-guesses](../otlp-without-guesses.md).

Found by a test of the clients and inputs, with real processes and the SDK for Java. A part is open.

**How it showed.** An application counted 100 a second, and the clock of its host, which was the agent's too, was stepped. Its rate over 20 s was bounded at 71.4 after a step of 6 s, and at 113.6 after one of -3 s.

**Cause.** OTLP's windows are measured by the sender's times, and only a step back to before the last collection was seen.

**Fix.** At each sample the input compares the host's wall clock with its monotonic one (`StepDetector`). After a step of over 10 ms no window starts for `max_silence`, since a collection that was dated before the step may still come.

**Test.** `OtlpClockStepsTest`, whose four steps gave wrong rates before. It also delays the agent between its readings of the two clocks. The original script now gives only true or unknown rates, which are bounded again after about 32 s.

**Cost.** A step makes OTLP's metrics unknown for `max_silence` and until their next collection, and their windows must then fill again.

## Why the rest cannot be mended

A sender on another host has another clock (`aStepOfAnotherHostsClockGivesNoWrongRate`, which is expected to fail). When that goes back by 3 s, the agent receives just what it would if the sender had collected 3 s early, had been busier, and was delayed by 3 s more from then on.
A step forward looks like a delay that has ended. Rates are promised to be right however late their pushes come, and a Collector that batches changes its delay at every push, so to be cautious would leave healthy senders unknown.

## A review of the argument

It had an independent review. **The two histories are indeed alike, but a cautious answer is left to try.** The argument rules out distrusting every change of delay. A step changes the delay, and by the same amount one interval between the sender's collections, whose timer is monotonic.
A Collector that batches changes only the first. To start the windows again when both change together would cost a healthy sender a window at some forced flushes, and would still miss steps that are smaller than its usual unevenness.
