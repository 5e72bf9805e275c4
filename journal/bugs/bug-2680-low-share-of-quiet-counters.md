# Bug 2680: an alert on a low share of StatsD events stayed unknown after they stopped

Found by an independent test of the fix of [bug 2600](bug-2600-a-quiet-counter-kept-its-page.md), with real processes. The fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md) brought it in.

**How it showed.** A live sender's failing route went quiet, with an offset of 15 s and a `forget_after` of 10 s. In two runs of two, that route's alert was unknown for the 30 s that were left.
The alert was `(ok - ok offset 15s) / (all - all offset 15s) < 0.9`, and would have kept its page for a day. It cleared if the route was sent zeros, with `rate`, and at commit `0414671e9`. `ok / all < 0.9` stayed unknown too.

**Cause.** `SilentFaults` took any test of `<` with no other test inside it for one that may hold for want of events. A share of no events is NaN, and passes no such test.

**Fix.** If the tested part divides by series alone, the doubt about an idle series ends once no operand has a series with its labels left.
In such a share with an offset, a counter that is only subtracted, as in `1 - bad / all`, starts no doubt, since its idleness raises the share.

**What was rejected.** To keep no share in doubt. When every request fails, the counter of successes is forgotten, and the page would end in the middle of the outage.

**Test.** In `StatsdSeriesTest`, `aLowShareOfEventsEndsWhenItsCounterGoesQuiet`, `aShareWithNoSuccessesStaysInDoubtOnlyWhileItsOwnFailuresGoOn` and `aShareThatSubtractsFailuresEndsWhenTheyGoQuiet` failed before.
`aLowShareOfADeadSendersGaugesStaysInDoubt` holds what must not change. With real processes the first case was unknown from 12 s after its events, and clear from 26 s. The other two forms were clear from 12 s.

**Cost.** A share with an offset is unknown from `forget_after` until its offset has passed too. A low share of a dead sender's totals ends then, as one of rates does.
Inputs say which metrics they forget, and not which series. So `(all - bad) / all` with an offset can still be kept in doubt, if another series of `all` is forgotten within two offsets before its own of `bad`.
