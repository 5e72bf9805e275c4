# Bug 1859: a label that a recording rule removes was forgotten

Found by an independent test of the operator's tools.

**How it showed.** Applying an unchanged file cleared an alert.

**Cause.** The stored source left out empty values of maps.

**Fix.** They are kept.

**Test.** `ApplyRulesTest.aLabelThatARecordingRuleRemovesIsRemembered`.

**Cost.** None.
