# Bug 1761: one mistaken annotation stopped every page

Found by an independent test of alerts and pages.

**How it showed.** Once an alert with `{{ index $labels 0 }}` fired, no page started or ended.

**Cause.** The template threw a `ClassCastException`, which ended the whole round of sending.

**Fix.** A template that fails in any way is sent as it is.

**Test.** `TemplateTest.anArgumentOfTheWrongTypeFailsOnlyItsTemplate`.

**Cost.** None.
