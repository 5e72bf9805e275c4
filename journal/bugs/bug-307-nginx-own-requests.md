# Bug 307: `[nginx]` took clients' requests for its own

Found by the review of the agent that examined bbc28c73.

**How it showed.** The status page was at `/` on a port of its own. 90% of responses were 502 for `/`, and `error_rate` was bounded at 0.

**Cause.** Every logged request for the path of the status page was left out. So was every line that could not be read.

**Fix.** The agent adds the parameter `leeway-agent` to its request, and leaves out only those that have it. A line in another format makes `error_rate` unknown
for a window.

**Test.** `NginxInputTest.aClientsRequestForTheStatusPagesPathCounts` and `aLineInAnotherFormatLeavesTheErrorRateUnknownForAWindow`.

**Cost.** A log that mixes formats has no error rate.

**Attack.** A real nginx logged the agent's requests beside 100 a second from clients, of which 90 were 502 for `/`, and some were junk or had quotes. The log
was renamed and truncated, and nginx was reloaded. All 18 answers were bounded and right.
