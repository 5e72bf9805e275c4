# Bug 4044: a window over more than 1,000 series does not say why it is unknown

**Symptom.** With 700 series on each of two servers, `max_over_time((many)[5m:30s]) > 5000` is accepted and stays unknown. Its reason is `window_incomplete`, and `LeewayAlertUnknown` says that this will pass.

**Cause.** The hidden query is `too_many_groups`, but a step keeps no reason. A window says so only if its steps list that many groups among them.

**Open.** A step needs a further flag, and its byte of flags is full. `QueryScriptsTest` has the case.
