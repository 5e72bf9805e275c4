# Bug 1765: silence after a dip resolved a page that was kept firing

Found by an independent test of alerts and pages.

**How it showed.** With `for` and `keep_firing_for`, a server dipped for a beat, and then died at fault. Its page ended.

**Cause.** An alert is clear for a whole `for` after a failure, and that verdict was taken for evidence about the present.

**Fix.** A page closes only if its condition fails at this instant, over all the members or with the missing as they were last heard.

**Test.** `kept-page-outlasts-silence.test`.

**Cost.** A closing page lasts for as long as its condition is unknown. A dip that the catalog never recorded no longer ends a page.
