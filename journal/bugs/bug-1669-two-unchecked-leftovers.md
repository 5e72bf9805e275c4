# Bug 1669: two old faults have not been shown to be gone

**Open.** An earlier build left out a server that was relabelled twice during a stall of the catalog, and kept a page with `or absent(...)` after its site was retired. Neither is known to be mended. Wait for readiness after each relabelling.

They are the last parts of [bug 811](bug-811-later-applicants.md) and [bug 1068](bug-1068-page-outlasts-its-members.md). The first did not show in two random runs on real processes with stalls of the catalog. It has no test of its own, and no fix has been tried.
