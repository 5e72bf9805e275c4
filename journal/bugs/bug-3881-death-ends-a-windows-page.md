# Bug 3881: the page of a window over answers ended because the server at fault had died

**Symptom.** `max_over_time(max(load)[1m:5s]) > 600 tolerate 1` was clear, and its page ended, a minute after the one server over 600 fell silent.

**Cause.** A page holds its alert's missing members to their last reports. A window has no members, and its steps had only the value over the servers that reported.

**Mend.** A step also has its value with the missing as they last reported, and a window's alert is clear only if it is by both. `windows-and-silence.test` has it.
