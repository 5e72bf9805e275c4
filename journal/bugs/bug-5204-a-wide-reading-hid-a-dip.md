# Bug 5204: starved coordinators made an alert on each series page across a dip

Found by an independent test of coordinators under strain.

**How it showed.** With coordinators short of time for 12 s, up to 16 of 90 servers paged under `load > 80 for 30s`, though none held for over 25 s.

**Cause.** A slow owner widens its relay's time, so a reading spanned both values. The agent recorded neither a hold nor a failure, and the coordinator took that for a beat with no sample.

**Mend.** An agent records a reading that it cannot decide as a break, as a coordinator does. Earlier agents keep the fault until they are upgraded.

**Test.** `StreaksTest`.

**Cost.** A true wait starts again if its series had such a reading during a gap.
