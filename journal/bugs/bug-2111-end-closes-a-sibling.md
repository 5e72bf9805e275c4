# Bug 2111: one page's end resolved another that still fired

Found by an independent test of the fixes of pages.

**How it showed.** With `--alert-labels env=prod` and a rule whose label `env` is a template, staging's recovery resolved prod's page for 0.3 s, at each repeat of the end.

**Cause.** An end is also sent under the labels of earlier releases and settings. Only its present labels were compared with those of open pages.

**Fix.** No copy of an end is sent under the labels of an open page.

**Test.** `MirrorTest.anEndUnderFormerLabelsClosesNoOpenPage`.

**Cost.** None.
