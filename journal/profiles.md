# Profiles: the catalog remembers who has each metric

Profiles have since gained [the values of some labels](values-of-labels.md).

## The problem

Sixteen open bugs lacked one fact: which metrics a server has. A tolerance covered the only servers with a series (2030, 2723). An `absent` paged in its holder's
maintenance, or stayed quiet in a bystander's (2344, 2351, 2531, 2734, 2760, 2762). A dead server had no targets (1625). A reader of a recorded name left
servers' series out, or stopped until its file was applied again (1855, 2230, 2231, 2232, 2347, 2461, 2720).

Each had been patched with a guess from whatever memory survived: a relay's last values, a list of names in one relay, a record by alert in the catalog, a watch
on every server. Each guess had a restart that defeated it.

## The design

A profile lists a server's jobs. Each job has its input's labels and a sorted list of 32-bit hashes of its metrics' names.

| step | how | cost when nothing changes |
| --- | --- | --- |
| agent to relay | Parts of 1,000 bytes, each answered. A relay that has the same profile from another agent says so after the first. | none |
| relay to owner | One frame for the servers that have changed, with each profile once. | none |
| owner to catalog | One command for all of a coordinator's zones. It names by key any profile that the catalog has. | none |
| lookup | A zone's servers are grouped by kind, and a term's holders are cached by its metrics and its tests of job labels. | one hash lookup |

An input with no `job` is divided by its series' own. No other label of a series is in a profile, or each new series would be a write. An OTLP sender's `instance`
is left out for the same reason.

In one run on a busy machine, 60,000 servers in 300 zones, with 200 distinct profiles of 500 names, added 1.1 MB to a snapshot, and took 18 commands and 1.2 MB of log
to record. A cached lookup took about 0.2 µs, and the first for each of 5,000 terms in each zone about 4 µs. That was a scratch program over `Catalog`, and is not kept.

On real processes, with three daemons of this build and one of version 11, a reader saw a server's series of its recorded name 2.8 s after the page had them, and kept its page.
After a restore into an empty catalog, no `absent` paged for two dead servers in maintenance, and a server that had died before the backup paged for both its jobs.

## What changed from the first design

**Losses are dated.** The first design kept one list for each server, from which a name left after 15 minutes, and excused an `absent` while all holders were in
maintenance, or while one in maintenance had the series in its last report. On paper that failed old tests both ways:

| case | right | one undated list |
| --- | --- | --- |
| b loses the series, then a does, then a enters maintenance | excused | pages, since b is still a holder |
| a enters maintenance with the series, and then b loses it (2760) | pages | excused by a's last report |
| a server is heard to lose a name, and later dies (2460) | no holder | a holder for as long as it is dead |

So a record keeps up to four former profiles, each with its end, and the first beat of the server's maintenance. The rule became one comparison: an `absent` is
excused while the server that had its series last is in maintenance. A tolerance goes only by the present list. A loss is now a write, where the first design had
one 15 minutes later anyway.

**A server that was silent before its maintenance is never the last beside another.** Its maintenance began after the other's loss, but nothing says that it
still had the series. `absent-of-a-silent-holder.test` failed without this.

**A zone may write ten times at once, and then once in 30 s.** With three, a test's start, maintenance, gain and loss used them up, and a restart of the
coordinators then forgot the gain. Writes are batched by coordinator, so the log gets at most one a beat from each either way.

**A new name is sent when it is read, and partials carry no mark.** The first design had an owner mark a recorded name in its partials until the catalog had it.
That helps only if every reader waits for every zone's partial, as the watches made it do. Pages are read away from beats, so a profile that leaves the agent at
once is in the catalog before the beat. `anOldReaderIsStoppedAtTheFirstBeatOfItsSeries`, whose server is 400 ms away, was expected to fail with watches and now
passes. A name that is first read within that delay of a beat is left out for that beat, with marks or without.

**A silent server's last report comes before its profile.** The first design took its targets from the profile alone. An agent of version 11 names no jobs, so
`up{job="node"} == 0 or silent` would have lost its page for every server that was not yet upgraded. A page's own `up` series may also have further labels.

## Recorded names

`apply` writes `RULE ... recorded (NAME) else (RULE or NAME)`. The catalog compiles the fallback while any profile has the name or cannot list its names, by the same
path as a newly declared metric. The query keeps its text, its revision and its pages. A count of distinct profiles for each name means that the queries are looked
at only when a name comes or goes. The servers' labels play no part, since the fallback is right whether or not it selects anything.

## Failures

- **A snapshot with both pages and profiles could not be read.** Each part numbered its shared items from one, and the reader kept one list. The catalog's own random
  test missed it, since it never had both. Three of `TrialTest`'s cases found it. Profiles are now a message inside the snapshot, and that test writes both.
- **A twin's profile outlasted the twin.** The survivor had been answered, and never sent its own again. The new check `KnownMetrics` found it at the sixth seed. A relay now
  keeps both runs' profiles, and tells that of the run which it trusts.
- **A name that came back during the write of its loss was lost for good.** The owner found nothing to write, since the catalog still had the name, and then the loss landed.
  `KnownMetrics` found it in 4 of 130 seeds. An owner now keeps what it last heard, and compares that with each change of the catalog, which also covers a write that lands twice.
- **The first planted bug was not caught within four minutes of seeds.** It dropped the retry of an agent's first profile, which any later change of a page makes good.
  `ProfilesTest` covers lost parts, and the planted bug is now a record that gains no name.
- **The agent held back a loss for 30 beats after any change,** which included its first announcement. `tolerance-of-a-metric-that-went.test` failed. Losses now have
  a ration of their own, of three at once.

## What is left

- A reader leaves a new name out for one beat, if it is first read just before that beat ([1855](bugs/bug-1855-recorded-name-hides-series.md)).
- Profiles say nothing of other labels, or of values. An `absent` of those is excused only by a last report, so it pages if the series went before the maintenance
  while another server has the metric. A relay's record of losses used to cover that.
- A retired server's dates go with it ([2760](bugs/bug-2760-silent-holder-and-a-restart-hold-back-absent.md)).
