# Bug 1615: a relabelled server was missing under its new labels too

Found in [a record of clients' answers](../check-of-the-release.md), at seed 18106. It is [bug 1843](bug-1843-relabelled-server-counts-twice.md), which is open, and whose entry has the cause and the test.
