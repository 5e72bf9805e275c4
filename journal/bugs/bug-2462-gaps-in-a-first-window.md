# Bug 2462: three short gaps in a new server's first window made an alert unknown

Shown on real processes by an independent test of the fix of [bug 2345](bug-2345-flapping-exporter-is-passed-over.md).

**How it showed.** A new server's exporter was down for 4 s, three times. Its window of two minutes bridged the gaps and filled on time, but the whole alert was unknown until then.

**Cause.** `Unjudged` counted every failure, whether or not it kept the window from filling.

**Fix.** A server must also have had no value for a whole window since its first failure.

**Test.** `tolerance-of-gaps-in-a-first-window.test`.

**Cost.** A flapping exporter is passed over for one or two windows.
