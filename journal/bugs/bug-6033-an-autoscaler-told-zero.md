# Bug 6033: an autoscaler was told 0 while every server was missing

**Found by** an independent test of the clients.

**Symptom.** A deploy renamed a job, whose new exporters could not be read. With no tolerance, instant queries succeeded with half of the load, and then with 0.

**Cause.** An answer has `act_on` beside any number of servers that are in doubt. Prometheus's API took that to mean that the tolerance was met.

**Mend.** An instant query is a 422 if a value does without more members than its tolerance allows, for whatever reason they are missing. That holds for questions and for the ends of a standing query's interval.

**Cost.** An exporter that has never been read now stops an autoscaler with no tolerance, as a dead server does. A deleted query counts as having none. Leeway's own API still gives `act_on: reported` beside servers in doubt, with their number and names, as the manual says.

**Test.** `TruthfulRepliesTest.anInstantQueryIsRefusedIfMoreServersAreInDoubtThanItTolerates`.
