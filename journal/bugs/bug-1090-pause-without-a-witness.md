# Bug 1090: an alert skipped its wait after the servers at fault had left

Found by the simulation, seeds 3201646 with `--series` and -3203577 with `--series --hardship LONG_FAULTS,WRONG_CLOCKS,MOVED_SERVERS`.

**How it showed.** A tolerant alert with `for` had fired. The servers that had reported then ceased to be members, and the one that was left had been missing all along. As soon as another server met the condition, the alert fired, without waiting.

**Cause.** A beat was left out of the window whenever all the members were silent. The promise leaves it out only while a witness is missing, which is a server that reported when the condition held.

**Fix.** `AlertDecider` also demands that one of the silent members may be a witness.

**Test.** `pause-without-witnesses.test`, which was wrongly firing before. Both seeds now pass.

**Cost.** Such an alert is unknown for one window before it fires again.

**Attack.** When the missing are too many to list, any may be a witness, so the wait is paused as before. A server that joins after the condition held and is missing counts as a witness too, as it does when an alert ends.
