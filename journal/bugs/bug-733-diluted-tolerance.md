# Bug 733: servers without a gauge diluted a tolerated share

Found in a review of the fixes of schemas and formulas.

## How it showed

Two of five servers had the gauge `gpu`. With one of the two cut off, `sum(gpu) within 1 tolerate 25% missing` was usable, at 10 for a true 100.

## The cause

The fix of [203](bug-203-gauge-hides-series.md) made the other servers members, so a stored query's share came to be of them all.

## The fix

A plain aggregate that is read as series must also be within its tolerance among the servers that have the gauge (`Dilution`).

## The test

`tolerance-of-a-rare-gauge.test`, among the scripts of `QueryScriptsTest`.

## What it cost

Nothing that was usable before the fix of 203.

## The attack

A review found the same fault where a label is withdrawn, and not a gauge ([861](bug-861-diluted-groups.md)). One class now checks both.
