# Bug 1622: pages lapse after a day without the catalog

**Partly open.** If every coordinator restarts while the catalog has no majority, open pages end by themselves a day later. `LeewayCoordinatorCannotDecide` fires meanwhile, so act on that.

Found by a review of what the manual admits.

**How it showed.** By reading.

**Cause.** A coordinator that could not confirm the catalog posted no page, since others may have ended it.

**Fix.** Such a coordinator reads Alertmanager's alerts every ten minutes. It renews a page that is still there, and that nobody has renewed for 12 hours. So one that is merely cut off revives nothing. One that has never loaded the catalog knows no pages, and cannot tell its cluster's alerts from those of a cluster with more labels.

**Test.** `MirrorTest.aPageIsRenewedBeforeItLapsesWhileTheCatalogIsDown` and `PageDeliveryTest.aPageThatIsAboutToLapseIsRenewedWithoutTheCatalog`. `PageDeliveryTest.aCoordinatorThatStartsWithoutTheCatalogRenewsAPage` is expected to fail.

**Cost.** That read, which a proxy in front of Alertmanager must allow.
