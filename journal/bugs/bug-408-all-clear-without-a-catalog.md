# Bug 408: a coordinator without a catalog said that nothing was firing

Found by the review of alerts and clients that examined bbc28c73.

**How it showed.** A coordinator that could not load the catalog answered `/v1/alerts` and `/v1/unbounded` with empty lists, and sent no alert about itself.

**The cause.** A copy of the catalog that has not been loaded looks like an empty one.

**The fix.** Both requests are refused with 503 until it is loaded. `LeewayCoordinatorCannotDecide` is sent once that has lasted for `--alert-unknown-after`.

**The test.** `PageDeliveryTest`.

**The attack.** A coordinator that had loaded part of the catalog, or was cut off before the first alert was put, still said that there were none. Now either request needs a confirmed catalog whenever
the copy has no query of its kind. `PageDeliveryTest` shows that. So a cluster without alerts refuses `/v1/alerts` while it has no quorum.
