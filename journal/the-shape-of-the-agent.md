# The agent's series in four packages

## The problem

`agent.series` had 97 files and 15,000 lines in one package, and any class could use any other. A review asked for feeds, windows and the graph to be parted, and for the second evaluator to go unless a measurement paid for it.

## The split

| package | what it has |
| --- | --- |
| `value` | ranges, their arithmetic, and the limits |
| `agent.series` itself | labels, feeds and their recordings, and `SeriesStore` |
| `window` | functions of a series' past |
| `graph` | nodes, programs and the evaluator |

Each uses only those above it, but for `SeriesStore`, which is the way in. `ArchitectureTest` checks that. Only a dozen references ran the other way. Most were a constant or one method in the wrong class.
The real one was that a feed called the evaluator, and it now calls the interface `FeedSink`. A window no longer throws the refusal of a trace, but says that it is no rate.

The price is that about 290 members became public, since Java has nothing between a package and the world. None is a field that can change.
With the evaluator left beside `SeriesStore` it would have been 355, four of them such fields, so it went with the graph.
No behaviour was meant to change, and the split was not timed by itself.

**A wrong guess.** The feeds first had a package of their own too, since no document names them. But `Agent.series()` hands them out, and twenty programs that reproduce old bugs stopped compiling. So they went back.

## What stays, and why

- **The second evaluator** (`Program`, `Trace`, `Tape`, `Sheet` and `Prefetch`). [With the nodes alone](flat-programs.md#what-each-change-gains) a scrape took 107 us. The bench's agents already take 5.6 cores and
  [fall behind](bugs/bug-611-false-offences.md), so without it one machine could not play the main job at all. A real agent gains only a seventh. `ProgramTest` holds the two to the same results.
- **Two ways to ask about the past.** [Streaks and replays](gaps-in-a-wait.md) are both still there. A streak covers a gap of any length for one series, and a replay covers any condition for a short gap.
  Replays alone would delay the pages of a wide incident after a long gap, and streaks alone cannot judge an aggregate. To delete either was not tried.
- **The trusted code did not shrink.** It has 67,400 lines, and had 59,900 at `295e4b20d`, though alerts have [left it](the-boundary-of-alerts.md).
