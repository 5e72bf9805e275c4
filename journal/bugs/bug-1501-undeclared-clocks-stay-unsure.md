# Bug 1501: agents with no declared clock stay unsure of the time

**Open.** An agent whose site declares no clock can be unsure of the time by 12 to 15 ms, and by up to 34 ms after restarts or over lossy links. Tight bounds are then missed (`clock_uncertain`), but the answers are true. Loosen the bound, or promise a `clock_error` such as `"1ms"` on hosts that keep it and are never paused. `"chrony"` helps only a site whose doubt is over 30 ms.

Found by [the audit](../check-of-the-release.md), at seed 18005.

**Test.** `SmallLagTest.aFarAgentWithoutAClockIsSureOfTheTimeTo12Ms` is expected to fail. It shows the doubt that a round trip of 30 ms leaves, and not its growth after restarts or losses, which is still untraced. No fix has been tried.

The audit now counts a reading's cover as doubt, and [fails for this in every storm](../audit-with-restored-checks.md#the-causes).
