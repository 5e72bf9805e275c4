# Bug 5254: a window over a renamed metric counted the agent's samples

Found by an independent comparison with Prometheus.

**How it showed.** With `record: a, expr: m` every 10 s, `sum_over_time(a[40s])` was a bounded 44, and not 4.

**Cause.** Any window over a name that only stands for a selector was left to the agents, which sample more often.

**Mend.** `sum_over_time` and `count_over_time` of a recorded name always read its steps.

**Test.** Two rows of `RecordedRulesTest.whatNoAgentKeepsIsAWindowOverAnswers`.

**Cost.** Such a window starts empty at the next `leeway apply`, and has the limits of a window over answers.
