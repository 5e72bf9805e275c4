# Bug 2590: the Python client could keep an answer that named a zone which had since been heard

Found by comparing the two clients' code. It was not seen on real processes.

**Cause.** Of two answers for one instant, the coordinator and the Java client prefer the one with fewer unheard zones. The Python client did not count those, so it could keep either. Both were true.

**Fix.** It counts them.

**Test.** `test_one_that_has_heard_more_is_not_replaced_by_a_replay`, in `test_model.py`, failed before.

**Cost.** None.
