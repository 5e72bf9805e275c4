# Bug 603: answers are widened with no fault on long, lossy links

**This is open.** Every answer is true.

**How it shows.** Over links of 400 ms, a ranking whose leaders keep changing is too wide at every other beat. On lossy links an audit also found bystanders widened by a far coordinator's doubt, and once for a cause that is not known.

**Cause.** The probes that would narrow such a ranking do not fit in a beat. The other two have not been reproduced in the simulation.

**Test.** The test of this bug in `CostOfPrecisionTest`, which is expected to fail. No fix has been tried.
