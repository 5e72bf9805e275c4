# Bug 213: a YAML inventory was read with other labels than it has

Found by the review of membership and operations that examined bbc28c73.

**How it showed.** `rack: 010` became `8`, and an alias became its anchor's name. An expected server was then left out of a bounded answer. A file that was cut off before its labels did the same.

**Cause.** Jackson's YAML tree gives types to scalars and does not resolve aliases. The check for a broken inventory compared only ids.

**Fix.** `YamlTargets` takes each scalar's text from SnakeYAML's nodes, resolves aliases and merges, and refuses repeated keys. A load must be forced if it takes every label from a source that has not enrolled, or some labels from many.

**The attack.** Eleven files were loaded, with nulls, merges, tags, block scalars, a byte order mark and two documents, and four were compared with `promtool`. One label differed: Prometheus decodes `!!binary`. That tag is now refused.

**Cost.** Such a change of labels that is meant needs one load with `--force`.

**Tests.** `DiscoveryFilesTest` and `LateWritesTest.aLoadThatIsCutOffBeforeItsLabelsMustBeForced`.
