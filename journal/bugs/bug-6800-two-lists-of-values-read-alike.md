# Bug 6800: two lists of a label's values were taken for one

Found by reading the code of the profile, to make it cheaper.

**How it showed.** It was not seen in use. If one metric had the value `a, b` of a label, and another had the two values `a` and `b`, the server's profile gave both metrics one of these lists. So it ruled out a value that the server had.

**Cause.** `FeedJobs` gathered the lists in a map that was ordered by their text, and both have the text `[a, b]`.

**Mend.** The lists are gathered by equality, and sorted afterwards.

**Test.** `FeedJobsTest.listsOfValuesThatReadAlikeAreKeptApart`.

**Cost.** None.
