# Bug 1661: answers stayed bounded just after a twin was launched

**Open.** On crowded cores, up to four answers stayed bounded after a second agent with the same id was launched. Give a server work only once its agent is ready.

Seen twice in [the scripts of earlier bugs](../scripts-of-earlier-bugs.md). A slow start of the twin is a guess. It has no test of its own, and no fix has been tried.
