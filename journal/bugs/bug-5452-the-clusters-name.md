# Bugs 5452 and 5104: the cluster's name was kept in the wrong place

Found by independent tests of the disks and of windows. After the empty catalog's own backup had been restored, the right one brought no history, and a window's peak fell from 700 to 10.
In a restored cluster, deleting `timeline` on every coordinator, which the manual allows, lost all steps.

**Cause.** History and steps are found by the cluster's name. A restored catalog's name was only in `timeline/ledger`, which kept the first that it was given.

**Fix.** A restore's first command puts the name in the catalog (`Origin`). Keepers read it there, and the ledger follows it. For a catalog that an earlier version restored, the first coordinator whose ledger has the name writes it.
`leeway backup` also renames a file of another cluster and does not replace it.

**Cost.** A snapshot has one more part.

**Tests.** `RestoreTest.theRightBackupNamesTheClusterAfterOneThatBroughtNothing`, `RestoredNameTest` and `BackupCommandTest.theBackupOfAnEmptyNewCatalogErasesNoEarlierOne`.
