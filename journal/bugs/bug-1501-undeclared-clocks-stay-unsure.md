# Bug 1501: agents with no declared clock stay unsure of the time

**Open.** An agent whose site declares no clock can be unsure of the time by 12 to 15 ms, and by up to 34 ms after restarts or over lossy links. Tight bounds are then missed (`clock_uncertain`), but the answers are true. Use `clock_error = "chrony"`.

Found by [the audit](../check-of-the-release.md), at seed 18005. It has no test of its own, and no fix has been tried.
