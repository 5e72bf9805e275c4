# Bug 207: a silent server that had been heard outside its range was assumed to be inside

Found by the reviews of intervals, of the limits that the documents admitted, of the simulation and of membership and operations that examined bbc28c73.

**How it showed.** A widened interval missed the true value, and an alert cleared, when such a server went silent and:

1. its gauge was back inside, while a window or an offset still showed the spike; or its series was infinite;
2. every coordinator restarted;
3. its metric was declared anew, if only with another unit; or
4. it had just raised its own limit, and the answer was between beats.

**Cause.** Outliers were kept only in coordinators' memory, under the whole declaration of the metric. A gauge's present reading overruled what
expressions had shown. Expressions were compared with the declared range and not with the source's own limit, and only if they were wholly outside.
A relay that had the next roster compared values with the new limit, while the old one was still assumed.

**Fix.** The zone's owner records marks in the catalog (`RecordedOutliers`, `OutlierMarks`), by source and metric. One kind says that a gauge was last heard
outside, and is cleared when it is heard inside. The other says that the source has ever been outside, and applies to queries of series. `OutlierFinder`
uses each source's own limits, and names a value that may be outside by more than rounding. `MovedOutliers` names a source whose only word of it was a spike between beats. Between beats the higher of the two limits is assumed,
and the simulation's `OwnRanges` allows exactly that.

**Test.** `OutlierTest`.

**Cost.** Protocol version 6 adds the outliers of expressions and of moves to a digest's check of a range, the command `MarkOutliers`, and a list to snapshots. A coordinator makes at most five such
writes a second after a burst of 100. In queries of series, a server that has once been outside is open on that side whenever it is missing, until it is retired.
To widen the metric's range no longer ends that, since nothing records how far outside it was.

**What remains.** A mark is lost if every coordinator that knows of it dies before the catalog has it, and the source is never heard again.
A narrower range is the subject of [bug 1065](bug-1065-narrowed-range-of-a-silent-server.md).

**Attacks.** A review found two more ways, each now in `OutlierTest`. A range that was narrowed below a silent server's last value was assumed of it. A spike between beats was forgotten if the relay's session
ended before the next digest, as when the zone's owner died. A relay now keeps each source's last values across sessions (`LastHeard`), and compares them with each new session's ranges. That takes about 100 bytes a gauge.
A spike in the last moments of a server whose messages all came too late was already remembered.

A second review found that a value which a server reported only before its enrolment counted was not kept. It now is ([212](bug-212-pending-and-refused-servers.md)).
