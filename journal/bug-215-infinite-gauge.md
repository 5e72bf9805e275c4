# Bug 215: an infinite gauge gave finite bounded answers

## How it showed

With one gauge at infinity, `max(log10(m))` was bounded at about 308.

## The cause

A gauge keeps infinity as the largest double. Only a plain aggregate turned it back.

## The fix

`GaugesAtInstant` and `GaugeSeries` turn it back too.

## The test

`infinite-gauge.test`, among the scripts of `QueryScriptsTest`.

## What it cost

A gauge that really is the largest double is taken for infinite, as plain aggregates have always taken it.
