# Bug 1045: `connections` counts those that their peers have closed

Superseded by [failures-from-before-the-start](../failures-from-before-the-start.md).

**How it shows.** Found by a test of the agent's inputs, with real processes. With 500 sockets in `CLOSE_WAIT` and 4 established, `connections` was bounded at 504. `HostInputTest.aConnectionThatItsPeerHasClosedIsNotEstablished` shows it.

**Cause.** It is the kernel's `CurrEstab`, which SNMP defines to include that state, as recent kernels do. No other counter has it apart.

**An attempt, which was undone.** Only a listing of every socket tells them apart, so the agent was made to read `net/tcp` and `net/tcp6` at each sample. That took 39 ms with one socket and 103 ms with 18,000.
An independent test then showed that it was wrong in plain use. The kernel repeats sockets in a listing while they change, so a pool that never had over 4,004 connections was bounded above that in 26 of 27 answers, and at up to 4,269.
With 1,000 replacements a second, 38 of 40 answers were unknown. That is worse than the kernel's own count, which is exact at one instant and is what other exporters give.

**A second attempt,** as a script on real sockets, kept the kernel's count and took away the sockets that a listing before it and one after it both showed in `CLOSE_WAIT`. Those were surely in that state at its instant, and repeats in a listing do no harm.
With 1,000 sockets established and 500 leaked, it gave 1,000 where the kernel gave 1,500. It was not built into the agent, for three reasons:

- It cannot see a socket that is in that state only briefly. With connections that the server closed 20 ms after its peer, it gave up to 1,009 for at most 1,002.
- The listings took 92 to 256 ms of processor time for each sample on a busy machine, where an agent is promised to use about 1% of a core. To list seldom would take away sockets that have since been closed, and give values that are too low.
- Older kernels leave that state out of `CurrEstab`, so it would make their right count wrong.

## Why the rest cannot be mended

The kernel keeps no count of established connections apart from those in `CLOSE_WAIT`, and neither a listing nor its netlink interface gives the sockets of one instant.
A socket that opens and closes between two listings leaves the same counts whether it was established or in `CLOSE_WAIT` when `CurrEstab` was read. A gauge is one number, and to call it unknown whenever sockets change would leave every busy host unknown.

That argument covers only sockets that pass through the state. The error from leaked ones can be removed, as above, but no way was found that keeps the promise on the agent's cost.

## A review of the argument

It had a second independent review. **It is sound for sockets that pass through the state. For leaked ones a fix is left to try.** The cost was measured only for listings of every socket.
Netlink can list just those in `CLOSE_WAIT`, as `ss state close-wait` does. Its cost was not measured, and Java 17 would need native code or another process for it.

**Test today.** None. `connections` now means the kernel's count, so the fault went with the old meaning.
