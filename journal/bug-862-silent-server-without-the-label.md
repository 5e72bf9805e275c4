# Bug 862: a missing server without a label stops every group of a quantile

This bug is open. It withholds answers, and makes none wrong.

## How it shows

One server lacks the label `env`, and is cut off. `quantile by (env) (0.5, requests) within 1 tolerate 1 missing` is then unavailable in every group, although that is within its tolerance.
`QueryScriptsTest.aToleranceCoversASilentServerWithoutTheLabel` shows it. Other aggregates by such a label stay usable, but [any missing server widens all their groups](bug-861-diluted-groups.md#what-it-cost).

## The cause

The server's series may have the label, and so be in any group. [The guard](bug-732-group-without-the-label.md) can only stop the whole query.

## What is mended

The answer said `source_silent` but named nobody. It now names the servers, as the end of `group-without-the-label.test` shows.

## What a fix needs

The server would have to be a missing member of every group. An answer adds up its groups' members, so it would count the server many times, and alerts take each member to be in one group.
[The design for 810](bug-810-member-without-the-gauge.md#a-second-opinion) would end most cases, since a server without the metric would be no member.
