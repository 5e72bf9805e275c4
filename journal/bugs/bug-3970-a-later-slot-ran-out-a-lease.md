# Bug 3970: a wider spread made a zone's servers late for one beat

The answer was true and usable, but widened for `source_late`. This showed it, at 1e54ce065:

    ./leeway simulate --seed 3056 --large --series --hardship CUT_REGIONS,UNLIKE_HOSTS,BUSY_CLIENTS

**Cause.** It had nothing to do with the cut. A zone moved from an owner with a spread of 50 ms to one with 350 ms, and an agent's slot went from 46 ms after the beat to 323 ms.
Two reports were then 2.08 s apart, and the lease is 2 s. Raising `--spread` one coordinator at a time does the same.

**Fix.** An enrolled agent moves to a later slot by 50 ms a beat, which leaves 150 ms to recover a lost report. It takes an earlier slot at once. Agents of earlier versions still jump.

**Test.** `WiderSpreadTest`.
