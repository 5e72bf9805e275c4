# Bug 2513: a window over a gauge that is made from StatsD went on over a known drop

Found by an independent test of the first fix of [2470](bug-2470-a-drop-empties-pages-windows.md), which brought it in.

**How it showed.** With `metrics = ["jobs_*"]` and `gauges.depth = "jobs.depth"`, the kernel dropped a value of 900. `max_over_time(depth[1m])` was bounded at 5.

**Cause.** A drop spared every gauge whose own name was not listed.

**Fix.** A drop is also a loss of the input's own `gauges` and `rates`.

**Test.** `StatsdInputTest.aDropEmptiesTheWindowsOfTheInputsOwnGaugesThoughTheyAreNotListed`.

**Cost.** Those windows fill again after a drop.
