# Bug 405: a coordinator posted verdicts that had expired

**How it showed.** After a coordinator's path to Alertmanager had stalled for some seconds, a resolved page fired again for a moment, and a firing one was resolved.

**The cause.** The sender took its answers, waited up to 10 s to read Alertmanager's alerts, and posted without looking at the time.

**The fix.** It reads first and takes the answers afterwards. It posts the most urgent changes first, and stops when an answer expires. An answer from before the end of its episode starts no page.

**The tests.** `PageDeliveryTest` and `ReconcilerTest`.

**The cost.** One more look at the answers for each send. Alertmanager has no conditional write, so a request that is itself delayed on its way can still arrive late. The next send corrects it, within 15 s.

**The attack.** The reported case no longer shows the bug on real processes. But stopping at an answer's expiry could starve the last pages of a long list: see [bug 403](bug-403-page-lost-with-its-server.md).

**Still open.** In a later run of the reported case, an end that a proxy had held for some seconds closed the next page for 0.4 s. `anEndThatArrivesLateLeavesTheNextPageOpen` shows it, and is expected to fail.
A sender cannot call back a request that has left it, and Alertmanager lets the last request to arrive win, whatever its dates. Only a label that differs for each episode would keep an old end from a new page,
but silences and routes that match on all labels would then break, and an old post could still restart its own page.
