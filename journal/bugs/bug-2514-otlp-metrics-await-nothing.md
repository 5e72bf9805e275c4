# Bug 2514: `metrics` of `[otlp]` took names that awaited nothing

Found by an independent test of the agent's inputs.

**How it showed.** With `metrics = ["queue.depth", "req_duration_seconds"]`, sums of 20 were bounded at 10 from a restart of the agent until the next push.

**Cause.** The names were compared as they were written with those that queries use, which have underscores and suffixes.

**Fix.** For both pushed inputs, a listed name is translated, and also covers the names that add a suffix to it.

**Test.** `PushedNamesTest`.

**Cost.** A page's metric that begins with a listed name and an underscore is awaited too.
