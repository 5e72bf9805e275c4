# Bug 1040: one token's new expressions held up a server's report

**How it showed.** Found during the fix of [bug 977](bug-977-burst-of-costly-queries.md), by reading, and then measured. With 128 new expressions that each match a costly pattern against a gauge's label, one evaluation took 0.45 to 0.67 s on a core of its own.
An agent makes two such evaluations just before a report, which has about half a second to arrive. So one write token could make every server silent in everyone's queries, on any hardware.

**Cause.** Gauges are evaluated by the thread that reports, and new expressions could take ten million steps there, as they may on an input's thread. A match was also charged only when it had ended, so one could take a million steps beyond its share.

**Fix.** In an evaluation of gauges the expressions that have not yet had a value share a million steps (`WorkBudget`). Each is sure of 2,000, so a cheap one has its value at once, behind any burst. `Regex` now tells its meter as it goes.
Only new expressions are limited, because patterns are matched only when series change, and a gauge's never do.

**Test.** `ReportingThreadTest`. Before the fix one evaluation took 9.7 million steps, and a cheap expression behind the burst was suspended. Now an evaluation takes 25 to 130 ms in that test.

**Attack.** The first fix suspended an honest `label_replace` of 5,000 series for four minutes if a sample of the gauges was the first to meet it. An expression that only this allowance cut short is now resumed by the next scrape of any input.

**Cost.** An expression that needs over half a million steps to match the labels of a gauge, or of series that are joined to one, may never be evaluated, and is `over_limit`. One that needs over 2,000 may wait behind a hostile burst: 43 s behind 128 expressions that never fit, against under 20 s before.
