# Bug 1622: pages lapsed after a day without the catalog

Found by a review of what the manual admits.

**How it showed.** By reading.

**Cause.** A coordinator that could not confirm the catalog posted no page, since others may have ended it.

**Fix.** Such a coordinator reads Alertmanager's alerts every ten minutes. It renews a page that is still there, and that nobody has renewed for 12 hours. So one that is merely cut off revives nothing. One that has never loaded the catalog knows no pages. It renews each such alert that has the cluster's labels and a link to a query, unless that ends too soon to be told from a watchdog.

**Test.** `MirrorTest.aPageIsRenewedBeforeItLapsesWhileTheCatalogIsDown` and `PageDeliveryTest.aPageThatIsAboutToLapseIsRenewedWithoutTheCatalog`. Without any catalog: `PageDeliveryTest.aCoordinatorThatStartsWithoutTheCatalogRenewsAPage` and `MirrorTest.withoutACatalogOnlyNeglectedPagesAreRenewed`.

**Cost.** That read, which a proxy in front of Alertmanager must allow. A coordinator without a catalog may also renew the neglected pages of a cluster that has its labels and more.
