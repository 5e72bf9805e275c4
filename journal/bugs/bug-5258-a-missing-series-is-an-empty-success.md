# Bug 5258: a missing server's recorded series was an empty success

Found by an independent comparison with Prometheus. The manual had admitted the short sum.

**How it showed.** With the exporter of `s2` down, `NAME{instance="s2"}` gave 200 and nothing, which KEDA takes for 0. A recorded sum with one server of three dead was a success too.

**Cause.** An instant query of a recorded name went by its rule's tolerance, which is 5% or one server by default.

**Mend.** It tolerates nobody unless the request has `tolerate`, as a plain instant query does. A row counts its missing servers and does not name them, so for a rule of single servers any selected server that gave no series may be one of them.

**Tests.** `aMissingServersSeriesIsNoEmptySuccess` and `aSumLacksNoServerUnlessTheRequestToleratesThat`, in `RecordedNamesTest`.

**Cost.** A changed default, with its upgrade step. While any server is missing, such a query of single servers looks through the roster once.
