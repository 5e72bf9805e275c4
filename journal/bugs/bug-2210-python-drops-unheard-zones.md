# Bug 2210: the Python client dropped an answer's unheard zones

Found by [the audit](../audit-with-restored-checks.md), at seed 22108.

**How it showed.** 777 of the library's answers were `zone_silent` with nobody missing, and named no zone.

**Cause.** `unheard_zones` had been added to the API and to the Java client alone.

**Fix and test.** Python's answers have the field too, at no cost. The test is in `clients/python/tests/test_model.py`. The audit has not been run since.
