# Bug 519: a watch hung on a refused token, or died for want of a thread

Found by the reviews of alerts and clients and of links that examined bbc28c73.

**How it showed.** `leeway watch` with a bad token ran for ever, and Python's iterator neither yielded nor raised. A Python watch also went silent for good after one thread could not start.

**Cause.** A refusal was taken for an outage. An error in starting a probe ended the reader, and nothing told the iterator.

**Fix.** A watch ends once a coordinator has refused it and every other has been tried. Java withdraws its answers and calls `onDenied`, Python raises `Denied`, and the command exits with 7. Python carries on without a thread that cannot start, and raises whatever else ends its reader.

**The attack.** Both original cases were run again and ended as they should. A review of a refusal by only one coordinator, and of a successor that cannot start, found nothing.

**Cost.** A watch no longer waits for a token that becomes valid later. Its program must start another.

**Tests.** `ClientCommandsTest.aWatchWhoseTokenIsRefusedEnds`, and in Python `test_ends_once_its_token_is_refused` and `test_outlasts_a_time_in_which_no_thread_can_start`.
