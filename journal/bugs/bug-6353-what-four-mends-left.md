# Bug 6353, 6354, 6355 and 6356: what four mends left

*Open.* Each was seen by reading, by whoever made the mend. None has been shown on real processes, and none has a test.

| bug | left by | what can happen |
| --- | --- | --- |
| 6353 | the mend of 6069 | A metric's new range is acknowledged a beat or two before answers use it. |
| 6354 | the mend of 6065 | A refused server that has only a join token is no longer missing once a rotation has dropped that token. |
| 6355 | the mend of 6060 | An agent whose disk hangs or is read-only, or that crashes within one write, forgets a new sender. Its page can then end. |
| 6356 | the mend of 5405 | A dry run checks each query alone, so it can pass a file whose queries do not fit together. |
