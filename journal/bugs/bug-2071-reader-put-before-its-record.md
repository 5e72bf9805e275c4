# Bug 2071: one team's `apply` failed while another's was half done

Found by `RandomAppliesTest`, in 3 of 100 seeds.

**How it showed.** It refused a rule, and said to apply both files together.

**Cause.** Queries were put in the order of their ids, so a reader could be in the cluster before its recording rule.

**Fix.** A recording rule is put before its readers.

**Test.** Those seeds of `RandomAppliesTest`.

**Cost.** None.
