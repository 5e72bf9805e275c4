# Bug 2089: a group with no labels had no past on the chart

Found by a review of the fix of bug 1872.

**How it showed.** Its band began when the page was opened, and its row had no name.

**Cause.** The console asked for the history with no labels, which is that of the whole query.

**Fix.** It asks for `leeway_group=unlabelled`, and calls the group "(no labels)".

**Test.** In `console.test.js`, "a group with no labels is drawn with its own history".

**Cost.** None.
