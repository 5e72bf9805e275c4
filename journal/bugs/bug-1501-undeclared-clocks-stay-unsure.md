# Bug 1501: agents with no declared clock stay unsure of the time

**Open.** An agent whose site declares no clock can be unsure of the time by 12 to 15 ms, and by up to 34 ms after restarts or over lossy links. Tight bounds are then missed (`clock_uncertain`), but the answers are true. Use `clock_error = "chrony"`.

Found by [the audit](../check-of-the-release.md), at seed 18005.

**Test.** `SmallLagTest.aFarAgentWithoutAClockIsSureOfTheTimeTo12Ms` is expected to fail. It shows the doubt that a round trip of 30 ms leaves, and not its growth after restarts or losses, which is still untraced. No fix has been tried.
