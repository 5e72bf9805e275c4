# Bug 5262: the absence of a recorded name paged in maintenance

**Found by** an independent test of the connectors.

**Symptom.** The only server with a metric was put in maintenance, and `absent_over_time` of a name that was recorded from it paged.

**Cause.** `ExcusedAbsence` goes by an alert's own terms, and the steps were certainly empty.

**Mend.** A window under an absence may have any series while profiles say that its last holders are in maintenance, and for a step and 15 s more (`RestingWindow`). `MaintenanceExcuses` looks at the same terms.
The steps are not marked, since other readers share them, and a long maintenance would spoil their month.

**Cost.** Only profiles are asked, so holders that differ by a label of series are not told apart, as in bug 3221.

**Test.** `WindowPagesTest.anAbsenceDoesNotPageWhileItsLastHolderIsInMaintenanceNorAsThatEnds`.
