# Bug 220: a relabelled server counted under its old labels

Found by the review of membership and operations that examined bbc28c73.

## How it showed

A server moved to site b, which its zone's pins refused. `sum(x{site="a"})` stayed bounded, and included it.

## The cause

The relay compared an agent's labels with the roster's only if a value had a key.

## The fix

`Column` compares them for every expression that agents evaluate.

## The test

`TrueTalliesTest` has an agent whose labels differ from the roster's.

## What it cost

An agent that restarts with other labels, gauges or limits is missing from all queries of series until the roster has them, which takes about two beats.

## The attack

`MixedFleetTest` restarts servers with other labels and gauges, and judges every beat of the change. The simulation's truth now gives each server that reports the roster's labels, and so relies on this fix. Nothing was found.
