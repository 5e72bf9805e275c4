# Bug 408: a coordinator without a catalog said that nothing was firing

**How it showed.** A coordinator that could not load the catalog answered `/v1/alerts` and `/v1/unbounded` with empty lists, and sent no alert about itself.

**The cause.** A copy of the catalog that has not been loaded looks like an empty one.

**The fix.** Both requests are refused with 503 until it is loaded. `LeewayCoordinatorCannotDecide` is sent once that has lasted for `--alert-unknown-after`.

**The test.** `PageDeliveryTest`.

**The cost.** None.
