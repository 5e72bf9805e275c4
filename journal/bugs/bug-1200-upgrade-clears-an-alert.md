# Bug 1200: a rolling upgrade cleared an alert whose server was silent

What this entry leaves open was ended by [one-version](../one-version.md).

Found by a test of the operator's tools, with real processes.

**How it showed.** A server made `max(m) > 900 tolerate 1 missing` fire, and died. Each coordinator that was then upgraded answered `clear`: for good without an Alertmanager, and for up to 14 s with one. The page stayed.
That held even if the alert had fired at an upgraded coordinator, which never recorded its episode.

**The cause.** `EpisodeRecorder` ignored all answers while the catalog had version 5, so it had nothing to write afterwards. And a coordinator compared its answers with Alertmanager's pages only when it sent, every 15 s.

**The fix.** The recorder remembers what has fired, and proposes its episodes with the first answer after the upgrade. The notifier reads Alertmanager again as soon as an answer overlooks a page that it has read.

**The test.** `UpgradeEpisodesTest`. In the original script the alert that fires during the upgrade now has an episode, and without an Alertmanager it was never clear. With one, the last coordinator gave one clear answer for each alert, and the first gave four while it was draining.

**The cost.** The notifier goes through the pages that it last read at each look.

## Why the rest cannot be mended

A coordinator that starts before the catalog has an alert's episode does not know that the alert has fired. `UpgradeEpisodesTest` shows that as an expected failure.
Version 5 tells neither the catalog nor its peers of a firing, so without an Alertmanager a server that died at fault looks like one that died innocent. A restart of version 5 forgot it in the same way.
To wait for every server that was missing at the upgrade would leave each tolerant alert of a large fleet unknown until they were all retired.

With an Alertmanager the page does show it, so that part is not impossible. A page is taken for an episode only once an active coordinator has found its group clear, which is the wrong answer that is left.
To take it sooner was considered and not tried. Such an episode excuses nobody, so every alert that was still firing during an upgrade would then wait for servers that were dead before it.

## A review of the argument

It had an independent review. **It is sound without an Alertmanager.** With one, a fix is left to try that needs no episode: to answer unknown, and not clear, for a group with a missing member until the coordinator has read the pages once.

**Test today.** Coordinators and relays of two versions [no longer run together](../one-version.md), so the code for that has gone, with its tests.
