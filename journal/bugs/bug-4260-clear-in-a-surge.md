# Bug 4260: an alert was clear in a surge, and the judge says that it held

Found by [the run of 60,000 living servers](../full-size-figures.md#60000-living-servers-of-series) with seed 10503, at `94d244e2d`. It is open, and has no test.

**How it showed.** Three answers had the offence `alert`. The one example was the verdict of a whole answer: `clear`, and `widened` with 31 of its 33 members missing. The record was not kept.

**What is known.** An alert with a `for` may be clear with nobody heard, if its condition failed within the wait. The judge says that one of its groups had not failed in that time.
Bug 4060 was an offence of the same kind in an earlier overload. A cause of that was mended, without proof that it was the one, so this may be the same fault.

**Guesses.** The first was that the judge had missed a beat whose answer reached no client. That is wrong, since it allows `clear` after any such beat. Two are left:

- Another coordinator, or a second answer that no client got, judged one beat without the server at fault, within the tolerance. The manual allows `clear` after that, and the fault would be the judge's.
- The group that held was left out of the answer, as in [bug 4240](bug-4240-faults-from-the-check-of-version-13.md). The fault would be the product's.

To tell, run the bench with its record kept, and compare the alert's answers in the 30 s before.
