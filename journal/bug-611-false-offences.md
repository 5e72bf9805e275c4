# Bug 611: checks that found false offences

**How it showed.** Once any answer had a second instant, the judge found offences in alerts with `for` that were right: 41 on one seed of series.

**Cause.** It counted back from every answer's timestamp in steps of a beat, and noted all those instants in every alert's window. A window has only beats, and its own instant.

**Fix.** `AlertTruth` keeps an instant between beats only for the answer about that instant, and begins each window at a beat. The hand-made run of its tests now starts so that its stamp is a beat.

**Test.** `AlertTruthTest`.
