# Bug 2610: a group whose label `label_replace` made was usable without most of its servers

Shown on real processes by an independent test of the fix of [bug 2343](bug-2343-holders-of-a-derived-group.md).

**How it showed.** Two of three database servers were dead. `sum by (svc) (label_replace(sum by (app) (req), "svc", "$1", "app", "(.*)"))` was usable at 100 for 300.

**Cause.** `Lineage` took the new label to be unknown, so it lost the group once the old label was aggregated away.

**Fix.** It renames each key as the formula does, if the key's labels decide the new one.

**Test.** `HoldersOfGroupsTest`.

**Cost.** Such a group is now unusable where a plain `sum by` is. While some key lacks too many, the pattern is compiled and matched again for each key. Beyond a million steps, which is several thousand keys with a short pattern, the new label is not followed.
