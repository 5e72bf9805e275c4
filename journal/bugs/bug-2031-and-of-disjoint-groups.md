# Bug 2031: `a and b` of declared metrics was never clear if no group had both

Found by `RandomVerdictsTest`, in 9 of its first 300 seeds.

**How it showed.** `max by (site) (gpu) > 80 and min by (site) (disk) < 60` was clear, and became unknown for good once its metrics were declared.

**Cause.** A group that lacks one side is not listed, so its data did not count against a misspelt name. One that was listed was unavailable. Among servers without the label a mean is two terms, so the data of the terms after it was also looked up in the wrong place.

**Fix.** The data of unlisted groups counts, and a listed group of an `and`, `or` or `unless` is decided without its empty side.

**Test.** `and-of-different-sites.test` and `and-beside-no-label.test`.

**Cost.** None.
