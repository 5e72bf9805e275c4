# Bug 204: a query that was put before its servers dropped its tests of labels

Found by the review of the simulation that examined bbc28c73.

## How it showed

`max(disk_used{mount!="/tmp"} * 100)` was put on a new cluster. It was later bounded at 99, the value of `/tmp`, for a true 10.

## The cause

On an empty roster every declared metric was taken for a gauge and every label for a server's, and the stored query kept it so.

## The fix

The query is corrected when the first server enrols for which that is wrong. [The entry of 202](bug-202-meaning-of-labels.md) has the rule.

## The test

`put-before-the-servers.test`, among the scripts of `QueryScriptsTest`.

## What it cost

Nothing beyond what 202 cost.

## The attack

`MixedFleetTest` puts queries on an empty cluster and before each later change, and a run against Prometheus put every form of query before its servers. Both are described [with 202](bug-202-meaning-of-labels.md#the-attack).
`hidden-gauge.test` also puts one before its metric is declared. Nothing was found that is peculiar to this bug.
