# Bug 1045: `connections` counts those that their peers have closed

This bug is open.

**How it shows.** Found by a tester of the agent's inputs, with real processes. With 500 sockets in `CLOSE_WAIT` and 4 established, `connections` was bounded at 504. `HostInputTest.aConnectionThatItsPeerHasClosedIsNotEstablished` shows it.

**Cause.** It is the kernel's `CurrEstab`, which SNMP defines to include that state, as recent kernels do. No other counter has it apart.

**An attempt, which was undone.** Only a listing of every socket tells them apart, so the agent was made to read `net/tcp` and `net/tcp6` at each sample. That took 39 ms with one socket and 103 ms with 18,000.
A tester then showed that it was wrong in plain use. The kernel repeats sockets in a listing while they change, so a pool that never had over 4,004 connections was bounded above that in 26 of 27 answers, and at up to 4,269.
With 1,000 replacements a second, 38 of 40 answers were unknown. That is worse than the kernel's own count, which is exact at one instant and is what other exporters give.

## Why the rest cannot be mended

The kernel keeps no count of established connections apart from those in `CLOSE_WAIT`, and neither a listing nor its netlink interface gives the sockets of one instant.
