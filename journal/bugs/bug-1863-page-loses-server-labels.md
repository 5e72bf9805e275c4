# Bug 1863: a page lost its server's labels

Found by an independent test of rule files.

**How it showed.** `env` or `site` was missing if a recording rule set the same value, if `label_replace` named it, or if one side of an `or` dropped it.

**Cause.** An agent left out of a key every label that equals its server's. A coordinator put it back only if the text shows that every series keeps it.

**Fix.** `Root.keyOf` leaves it out only in that case. Deciding it at the coordinator was rejected, since only the agent knows which side of an `or` a series is from.

**Test.** `RelabellingTest.aKeyHasTheServersLabelsThatItsExpressionDoesNotAlwaysKeep`. `PromqlFuzzTest` missed it because it took servers' labels off Prometheus's series. It now requires them all.

**Cost.** Longer keys for such expressions. A page of one goes on under its full labels when its agent is upgraded, and lacks them until then.
