# Bug 1692: some older fixes have no test

**Partly open.** Two tests that each failed once were changed on a guess, and those failures were never traced. No fault of the product is known from them.

Found by a review of the documents and the journal. [changed-checks](../changed-checks.md) has what is known of those two, in `PageDeliveryTest` and `MembershipTest`. No test can show a failure whose cause is not known.

**Tests.** Four fixes had none. Each of these failed with its fix taken out, and the product needed no change.

| fix | test | without the fix |
| --- | --- | --- |
| An inventory's reply is made before its writes. | `InventoryEndpointsTest` | A load that was made got `unavailable`. |
| Groups and keys whose hash codes collide stay quick. | `CollidingHashesTest` | 32,768 groups took 97 s, and to number as many keys 46 s, against under 1 s for all. |
| A batch of moves is cut short. | `MovesTest` | A million were read. |
| Keys are limited in bytes. | `LargeKeysTest` | A session kept over 9 MB of them. |
