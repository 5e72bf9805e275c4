# Bug 1838: a reload that added a gauge kept the agent ready

Found by an independent test of membership and clocks, with real processes.

**How it showed.** A server that was cut off got an exporter by a reload. It stayed ready, and the sum was bounded at 0 for a true 500.

**Cause.** Agent and relay handed readiness to a new run if the labels were the same.

**Fix.** Readiness is handed on only if the gauges, limits and inputs are the same too. An agent that gains its first input of series is also not ready until that is recorded.

**Test.** `JoinTest.anAgentIsNotReadyForAGaugeOrAnInputThatNoRecordHas`.

**Cost.** Such a reload ends readiness for two to four seconds, as new labels do.
