# Bug 206: an average or a ratio divided over different servers

Found by the reviews of the promises on real processes and of the simulation that examined bbc28c73.

## How it showed

Every server was at 0.04, and one lost its count of requests. The ratio was 0.08 with `act_on: reported`, and an alert at 0.05 fired. An average of series did the same while its count warmed up.

## The cause

Each term was taken over the members that had reported to it, and the formula combined those values.

## The fix

`Reporters` checks that every server has reported to all the terms that it is a member of, or to none. If not, the answer has no `reported`, and no alert is decided by it. The interval over all the members
is as true as before, and may still be acted on if it meets the bound. Such a query is not probed, since no probe could help.

## The test

`ratio-of-different-servers.test`, among the scripts of `QueryScriptsTest`. The simulation's `Containment`, `TrueAlerts` and `TrueSeries` now hold `reported` to one set of servers, for formulas too.

## What it cost

A tolerant query is not usable while one of its servers has only some of its metrics, as when one exporter is down. Dead servers cost nothing more.

## The attack

A review cut off 110 of 130 servers, which is more than an answer names. A ratio and an average of series stayed usable and true. With a gauge lost from one term, neither a ratio of gauges nor one of series had `reported`,
also after every coordinator had restarted. The three checks that the fix changed are each stricter than before. Nothing was found in the product.

`TermResultTest` failed now and then, since it asked an open interval to hold 0 / 0. It now requires that such an answer lacks members and claims nothing.
