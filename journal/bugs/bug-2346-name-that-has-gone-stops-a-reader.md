# Bug 2346: a reader stayed stopped after servers had ceased to give its recorded name

Shown on real processes by an independent test of alerts.

**How it showed.** A server gave `job:a` for 12 s. Minutes later, `job:a > 10` was still unavailable, and missed a real breach.

**Cause.** The watch of [bug 2231](bug-2231-watches-filled-the-coordinator.md) listed every name that an input had ever had.

**Fix.** An agent's list of names leaves out those that an input's last whole scrape lacked. A failed input keeps its names.

**Test.** `recorded-name-that-goes.test`.

**Cost.** Such names also leave the API's list of metrics.
