# Bug 1868: a tab refused a file that `promtool` accepts

Found by an independent test of rule files.

**How it showed.** A tab after a key or a quote, JSON indented by tabs, or `\'` made the whole file damaged.

**Cause.** SnakeYAML skips only spaces between tokens.

**Fix.** A file that it cannot scan is respelt by `GoYaml`, and read again. Tabs inside values stay.

**Test.** `ApplyRulesTest.tabsAndEscapesAreReadAsPrometheusReadsThem`.

**Cost.** Such a file is scanned three times.
