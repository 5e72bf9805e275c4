# Bug 2024: the upgrade stranded an open page whose rule had one of `--alert-labels`

Found by an independent test of the fixes of pages.

**How it showed.** The page was doubled, and its old copy fired for a day.

**Cause.** Since bug 1866 a rule's labels win, and no end went out under the old ones.

**Fix.** Where the two forms differ, a page ends under both.

**Test.** `MirrorTest.aRulesPageAlsoEndsUnderTheLabelsThatItHadBeforeTheUpgrade`.

**Cost.** Such a page is doubled until it ends. Later pages of that rule have a second end, which matches no page.
