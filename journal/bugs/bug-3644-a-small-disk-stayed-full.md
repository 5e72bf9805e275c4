# Bug 3644: a small disk that had filled kept no history again

Found with six queries of 1,000 groups on a tmpfs of 4 MB.

**Cause.** A log could grow to a sixteenth of `history_size`, whatever the disk's size. It filled the disk, its table had no room, and only tables can be evicted.

**Fix.** A log is closed at a quarter of the room that is kept free, and the limit of the whole is lowered to fit the disk.

**Failed fix.** With only the first half, the disk filled again. Small logs make many partial summaries, and hours are evicted only at the limit.

**Left.** On a disk that others mostly fill, hours can still take the rest. History then stops, and the status says so.

**Test.** `RecorderTest.aLogCanBeSealedInTheRoomThatIsLeftOnASmallDisk`. It checks only the limits, since a test cannot mount a disk.
