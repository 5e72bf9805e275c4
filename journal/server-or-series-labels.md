# Whose label is it?

**Replaced** by [compiling each query once](compiled-once.md).

**Problem.** In `sum(rate(requests_total{region="eu", code="500"}[1m]))`, `region` picks servers and `code` picks series, but the text does not say so. Taking `region` out of the agents'
expression lets all regions share it, and keeps a silent server elsewhere from widening the answer. Taking `code` out would be silently wrong.

Leaving a label in is always right, since agents give every series their own labels. So the question is only when it is safe to take one out.

| rule | what goes wrong |
| --- | --- |
| any server has the label | One server that enrols with a label `device` makes `{device!="lo"}` pass every series in the fleet. |
| every server has it | One server without `region` gives each region's queries an expression of their own, on all 60,000 agents. |
| either, decided again for each roster | A query changes its terms, and loses its windows, because a server joined. |
| **most servers have it, when the query is put** | The others count as having it empty, whatever their series say. A warning says how many they are. |

These were argued, not measured. The choice is a `Schema`, which is stored after the query's text, as in `... within 1% series (code)`. A text with no such clause is of gauges, so
stored queries and backups mean what they did, and no format changed. Putting a query again decides again.

The schema also says whether the metrics are gauges: they are if they are declared and some agent has them as gauges, or no agent has enrolled yet.

**A wrong guess.** At first `id` was a series label in every query of series, since cAdvisor uses it. A fuzz seed put `sum(load{id="b1"})` while the only enrolled agent had no such gauge, so it
became a query of series that could never match. For declared metrics, `id` now always names the server.

**A manifest that comes before its servers.** Its labels are then read from series, which is right but costs more. Its declared metrics are taken for gauges, and one that came from an
exporter summed to a bounded 0. Reading them as series instead would cost every fleet of gauges its pools. So a query of a gauge that no source has is now unavailable,
the API marks a query that would be read otherwise as `outdated`, and `leeway apply` puts it again.

**What is left.** The cluster puts nothing again by itself. A metric that is a gauge on some servers and a series on others is summed over the first kind only.
