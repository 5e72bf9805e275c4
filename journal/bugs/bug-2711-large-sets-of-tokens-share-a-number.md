# Bug 2711: an alert that many tokens had was blinded by the queries of many others

Found by a review of the fix of [bug 2322](bug-2322-aggregate-charged-to-a-former-token.md), and shown in the simulation.

**How it showed.** Eight tokens had the same large alerts, which overfilled a server's report. Eight others had one alert in common, which was unknown although it was their only query.

**Cause.** A set's number was the bitwise AND of its tokens' 28-bit hashes, so each token cleared half of the bits that were left. Two sets of five other tokens had the same number, and so one share, 17% of the time, and sets of eight 80%.

**Fix.** The number is the sum of the distinct tokens' hashes (`TokenSet`). No message has changed, and nor has the number of a single token.

**Tests.** `SharedAggregateTest.anAlertOfManyTokensFiresThoughManyOthersOverfillTheReport` failed without the fix. `TokenSetTest` checks the numbers.

**Cost.** A coordinator keeps the tokens of each subject. A relay knows a set only by its number. So if a set needs an expression through one selector, and one of its tokens through another as well, that makes a share beside the set's own.
