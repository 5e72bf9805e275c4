# Bug 1622: pages lapse after a day without the catalog

**Open.** Open pages end by themselves after a day without the catalog's majority, though the trouble goes on. `LeewayCoordinatorCannotDecide` fires meanwhile, so act on that.

Found by a review of what the manual admits.

**How it showed.** By reading.

**Cause.** A coordinator that cannot confirm the catalog posts no page, since others may have ended it.

**Fix.** None yet. To renew pages unconfirmed would let one coordinator that is cut off revive them.

**Test.** `MirrorTest.aPageIsRenewedBeforeItLapsesWhileTheCatalogIsDown`, which is expected to fail.
