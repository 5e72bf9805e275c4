# Slow puts made more work

## The problem

In an overloaded start of 60,000 living servers, 400 clients put only 25 queries a second, and 445 puts failed. TLS handshakes were over 40% of the clients' time.

A put with `by` or a regular expression is first tried on the coordinator's thread, one at a time. Trials were under 1% of the profile, but each waited for a turn of a busy thread.
After 1 s the client sent the put to the next coordinator too, so the queues filled with copies. When one succeeded it cancelled the others, which closed their connections.

## Options

| option | result |
| --- | --- |
| No trial for an administrator's short put | A short query can have thousands of groups, and a burst of those would stall every coordinator. Not built. |
| Try only a sample while trials are cheap | The same, for the puts between two samples. Not built. |
| **Try an administrator's waiting puts together, for up to 10 ms** | Each earns the same rest as before (`Rehearsals`). Other tokens still have one put a turn, which keeps them to their share. |
| **Let a put wait twice as long as the last one took** | It is at most a third of the timeout, so a paused coordinator is still left in time. |
| **Let the attempts that lost run on for 5 s** | Their connections return to the pool. They carry the same key, so they change nothing. |

Unit tests show the first of these three. Their gain under overload has not been measured. A watch still opens a new connection whenever its coordinator stands down.
