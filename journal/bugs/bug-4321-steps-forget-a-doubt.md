# Bug 4321: a window over answers forgets that its steps were in doubt

It was found on real processes.

**How it showed.** A server had 10 clients under one job, and 90 under another that had never answered. `min_over_time(sum(redis_clients)[20s:5s])` was open, and named the server.
From the beat at which the exporter first answered, it was bounded at 10 for 20 s. Prometheus would give 10 too, but each of those steps had been an open answer.

**Cause.** [Steps hold what was read](../unread-inputs.md#agents-go-on-and-answers-show-the-doubt), and a window takes its doubt from the present profiles.

| option | why not, or why |
| --- | --- |
| Make steps from the opened answers. | It was tried. A window with no tolerance then has no usable step, and loses its pages. |
| A coordinator remembers each doubt for the window's length. | A restart forgets it. And one slow first read would open a month's window for a month. |
| **A step says that it was in doubt, and only what clients are shown goes by that.** | No page can be lost. It takes one more byte before such a step, and older steps read as they did. |

**Cost.** The mark is of the whole step, so all of a window's groups stay open, though usable, until it has left. Only a job that no server has read causes it.

**Test.** `UnreadInputsTest.aWindowIsNotBoundedWhileItHasStepsThatWereInDoubt`.
