# Bugs 3280 to 3283: what is left of the console's faults

These were left when [the others](../console.md#calm-must-be-on-record) were mended. 3282 and 3283 are open, and each has a test that is expected to fail.

| bug | how it shows | cause, and what would mend it | test |
| --- | --- | --- | --- |
| 3280 | Of 1,099 servers at fault, only the worst 100 are listed. | An answer has at most 1,000 groups. The question could be asked zone by zone. | `fleet.test.js` |
| 3281 | A search for a server at fault misses an alert that names ten others. | The coordinator knows only the named. A search could ask each firing alert's condition of that one server. | `fleet.test.js` |
| 3282 | A question with an offset of a gauge of the library is warming up, however old the agent is. | The library samples its gauges only while it has an expression that may need them. Sampling always would cost every host memory and time, which has not been measured. | `fleet.test.js` |
| 3283 | `leeway explain` can say that a looser bound of a max costs more. | `CostModel` gives a server a narrower filter, with two sides, once the bound reaches it. It needs the spread of values over time, and a comparison with measured traffic. | `CostModelTest` |

**The fix of 3280.** The link always asks for the whole list. If that is too long, the reply has `parts`: the same question for lists of up to 1,000 ids, which the console asks and joins.
Zones are no labels, so they cannot be selected, and a site can have over 1,000 servers. Splitting by patterns over ids would need fewer questions when few servers are at fault, but each such pattern is tried on every id.

**The fix of 3281.** A word that is a server's id is looked up in the roster. For each firing group that has it as a member and does not name all its servers, the fleet is asked whether that one server meets the condition.
Listing every such group without asking would be instant, but would blame the innocent. It is what happens when a question fails, and the row then says "perhaps".
