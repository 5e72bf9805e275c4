# Bug 201: a server that lost a gauge dropped out of bounded answers

Found by the review of the promises on real processes that examined bbc28c73.

## How it showed

One of three servers restarted without `load`. `sum(load)` was widened, but `sum(load * 8)` was bounded without the server, and `load > 90` was clear.

## The cause

Agents evaluate any query that is not a plain aggregate, and one without the gauge says that it has no series. Only the roster knew that the server had had the gauge.

## The fix

An assignment gives each source's lost gauges, and `Column` makes any expression that names one unknown. Until the roster has the change, the source is missing by [the fix of 220](bug-220-relabelled-server.md).

## The test

`lost-gauge.test`, among the scripts of `QueryScriptsTest`.

## What it cost

A field in version 6 of the assignment, of a byte for each source. The fix needs upgraded relays. A server that moves a gauge to a series of the same name is missing until it is retired and enrols again.

## The attack

A review lost the gauge inside `or`, `unless`, `absent`, `offset`, `count` and both kinds of ratio, restarted every coordinator, and moved the server to another zone. It stayed missing from each,
and a query of its other gauge stayed bounded. `MixedFleetTest` loses gauges at random among its other changes. Nothing was found.
