# Last reports

A missing server's last values are sent once, when it goes missing, and every coordinator keeps a copy.

## The problem

Tolerances and pages both need to know what a missing server last had. Only its relay knew, for one session, and each user asked it separately
with `Recall`, in turns, at every answer. That gave three kinds of bug, each shown on real processes.

- A change of coordinator began a new session, so an innocent dead server held a page open for good ([1623](bugs/bug-1623-last-values-end-with-a-session.md)).
- Whatever could not wait for a reply guessed, from counts of holders or from labels. Those guesses kept pages open ([2796](bugs/bug-2796-aggregates-page-waits-for-another-sides-server.md),
  [2350](bugs/bug-2350-replaced-instance-outlasts-retirement.md)), or cleared a rule whose only server was dead (2352).
- An answer depended on replies to requests that pages had made, so neither could be moved to another thread.

## The options

| option | why not |
| --- | --- |
| Keep asking, and copy more replies (`LastValueCopies`) | It covered 64 servers, only at the owner, and only while the owner answered the alert. |
| Write the reports to the catalog | At 1% of 60,000 servers a minute that is ten writes a second, and a site's death is megabytes. Reports would stop with the quorum. |
| Fold them into each term's summary, as first designed | A page drops the servers that it excuses, so it needs them one by one. A sum of the missing cannot be taken apart. It would also be made and sent again at every beat, for every term. |
| **Send changes to every coordinator, ahead of the partial** | Chosen. A server that stays dead costs no traffic, and a term adds up its missing only if a tolerance or a page asks. |

The first three were rejected by reading, and only the first was ever built.

A partial carries no stamp of the reports. Both travel on one link, so the merger takes the sender's reports as they are when its partial arrives.
Those are at least as new as the partial, and a value from after the instant is refused.

The values stay encoded, since each coordinator holds all of them and reads few. As objects they would take about five times as much.

A term keeps its sum of each zone's missing from beat to beat, and reads them again only when that zone's reports or roster change. This was added by estimate, and its gain was not measured.

At first the servers that had given nothing yet could take 256 kB of a zone's digest. A replay of 3,000 living servers then sent 3.8 MB between coordinators at its first beat, so they now get 64 kB.

## When an old value still counts

A page must not end on a value older than one that it fired on. So a value counts only if nobody can have heard the server since.

- **The owner's copy** counts for as long as it owns the zone, since all that is heard passes through it.
- **The relay's values** count unless its partner has been active. The catalog does not record which relay is active, and a partner that has died cannot be asked.
  But agents turn to a relay that takes over. So a relay that has heard half of its agents at every beat since it last heard its owner has not been replaced (`Tenure`).
  The count is taken from before the owner was last heard. A relay that is cut off goes on making digests of nobody, and half of nobody proves nothing.
- **A peer's copy** does not count after the owner's death. The owner may have heard one more beat.

This left one hole, which is [mended](bugs/bug-3222-partner-of-a-few-agents.md). A partner that reached under half of the agents may have heard a server that the relay could not. If that server, the partner and the owner then all die,
the relay's older value counts.

## What went wrong on the way

- `PageOverflowTest.aGroupWithoutRoomIsAwaitedAfterARestart` failed as soon as values outlasted a restart, as it had in an earlier attempt. The values were right.
  The overflow asked only whether the unlisted groups fail, and the missing server's own groups were listed once its values were added. So the loss of the values had hidden a wrong end.
  The overflow now ends only if every group fails.
- Deleting the tracing of replaced labels broke a rule that has a term without any reporting member. Such a term had never been completed from last values, and now is.
- On real processes, 3 of 15 runs of the reproduction of 1623 still failed, and none did in the simulation. The first guess was the relay's test of its tenure, and a log cleared that.
  A restarted coordinator begins a beat before it has read the catalog, and sent the relay that beat's empty roster. The relay dropped every value, and then took all its servers for new ones that had given nothing.
  A coordinator now assigns no relay until it has caught up, and 7 of 7 runs were then clean.
- No random trial caught a relay that tells a gauge's first value for its last, in eight minutes of seeds. A script plants that bug.
- A server that has given nothing yet was to be marked by one flag. But a tally can also lack a server that did give a value, if the tally was refused. Each question is therefore marked by itself,
  and such reports have a budget of their own, so that a new fleet's do not delay a dead server's.
