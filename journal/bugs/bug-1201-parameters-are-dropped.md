# Bug 1201: a URL's parameters beyond the 1,024th were dropped

Found by a test of the clients, with real processes.

**How it showed.** A watch or a scrape that named 1,100 queries in its URL had the status 200 and only the first 1,024. An `after_us` behind them was ignored.

**The cause.** The decoder that Vert.x uses stops there, and says nothing.

**The fix.** `ApiRequest` decodes them all. The Prometheus API, in which each selector costs a pass over the series, refuses more than 1,024.

**The test.** `ApiTest.noParameterOfALongUrlIsDropped`. The original script now gets all 1,100.

**The cost.** None.
