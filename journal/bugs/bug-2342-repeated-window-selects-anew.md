# Bug 2342: extending a window by its selector drops a server that was relabelled in it

**Fixed** by `leeway maintenance extend`, which selects nobody anew and never shortens a window.

Found by an independent test of alerts, with real processes.

**How it showed.** A window of `{version="1"}` was started again to extend it. That ended it for a server which the deploy had since given `version="2"`, and it paged.

**Cause.** Starting a window again replaces it, as the manual says. The manual also said that this extends it, and did not mention the selector.

**Why `start` is unchanged.** To keep the earlier servers would break the promised replacement: a script that repeats `{state="draining"}` would hide every server that had ever drained, and lose their pages.

**Failed attempt.** Keeping them passed this bug's test, but left a server that had finished draining out of the sum (`FleetTest.aRepeatedWindowReleasesAServerThatIsNoLongerDraining`).
The two cases are the same commands with other label values, so no rule can tell them apart. Only a new request, which extends a window without selecting, could.

**Test.** `FleetTest.anExtendedWindowKeepsAServerThatWasRelabelledInIt`.
