# Bug 2721: servers with many names stopped every reader of a recorded name

Suspected by a review of the fix of [bug 2347](bug-2347-too-many-names-with-a-colon.md), and shown in the simulation.

**How it showed.** Sixty servers each had 600 names of their own with a colon. When those lists changed, a reader of a name that no server had was unavailable for three beats.

**Cause.** With over 512 words of digests, `Sightings` took any name to be among them. That limited the work of testing every word again for each reader whenever one word was new.

**Fix.** Each reader is tested against only the new words, and the limit is gone.

**Test.** `ManyNamesTest.newListsStopOnlyTheReadersOfTheirNames`.

**Cost.** A new reader is tested against all the words. The limit also hid a few cases of [bug 2720](bug-2720-names-beyond-a-summary.md), where the words are short enough for over 512 to fit one summary.
