# A second reading of the cell pipeline

The pipeline of cells was read line by line while its tests were written. Each fault below has a test that was seen to fail first.

| Fault | How it was found | Mended by |
| --- | --- | --- |
| A proposal that listed a key twice passed the check, and the coordinator counted it twice. No honest proposal does that. | `AnyProposal`, on its first run | `KeyedSummary.contains` |
| A digest of a few bytes could make a coordinator scale, copy or cover every cell, as often as the link allowed. | reading | a budget for each zone |
| A relay of two sources could claim any number of values, and so place the whole fleet's median. | porting a test of the old ranks | the coordinator counts them, for gauges |
| A relay kept an edition of an agent's dictionaries for each of up to 128 instants. | reading | the oldest readings are emptied |
| When long keys were replaced, the gone and the new were together too many for one update, and the relay threw on its own digest. | reading | the subject is sent whole |
| It did the same when subjects left out over two million members in all. | reading | the largest updates wait |

## The budget

A session's `Layout` counts the cells that digests touch, and the zone pays from a token bucket that outlasts its sessions. Every digest of a session must be
applied, so one that is over the budget cannot be ignored, and ends the session. The rate lets the largest zone touch each cell three times a beat. A zone of
several hundred thousand cells whose reports come late in many batches could exceed it. That has not been run.

A limit on the number of digests lost by argument: an honest relay may send a hundred a second, and a hundred of the dearest are too many.

## Dictionaries

A limit on the rate of new names was the first idea. But an honest agent that is over its limit of bytes begins a new edition with every report, so under
frequent queries it would have lost its newest reports, gauges and all. Emptying the oldest readings costs only probes of old instants.

## What the tests can see

A bug in `Layout` is the same at both ends, and the relay checks the result, so it cannot make a claim false. The planted bugs are therefore at one end only.
Those that an honest proposal would hide are left to `AnyProposal`, which checks the coordinator's summaries against the sources' own values.

One older bug, an alert that is clear if its listed groups are, was caught by seed 7 until the trials were given one more question, and then by none of 300.
A script, `UnlistedOffender`, now arranges what it needs. Every trial with series now also has an alert that mostly holds only of a customer that one server alone has,
and 8 of the first 60 seeds catch the bug.

One saving is gone. Between beats, a series' value that had not changed used not to be sent again. A poll now asks for exact tallies, so each polled group costs one report
at each instant. `SeriesPathTest` counts them. Letting filters answer a poll was not tried.

Two guesses were wrong. A relative slack of zero does not change its form on the wire, and a cell with infinite noise does not spoil the market for the others.
