# Bug 215: an infinite gauge gave finite bounded answers

Found by the review of the promises on real processes that examined bbc28c73.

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

## The attack

A review set a gauge to minus infinity under a product with zero, a window, a ranking of groups, a quantile and a division on the coordinator. None was usable, a clamp and a count were true,
and the product, the quotient and the window were bounded again once the gauge was finite. Nothing was found.
