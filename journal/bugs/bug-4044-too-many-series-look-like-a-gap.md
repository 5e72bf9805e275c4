# Bug 4044: a window over more than 1,000 series does not say why it is unknown

**Symptom.** With 700 series on each of two servers, `max_over_time((many)[5m:30s]) > 5000` is accepted and stays unknown. Its reason is `window_incomplete`, and `LeewayAlertUnknown` says that this will pass.

**Cause.** The hidden query is `too_many_groups`, but a step keeps no reason. A window says so only if its steps list that many groups among them.

With 700 series on a server the hidden query is in fact `over_limit`, since no report has room for them. It is `too_many_groups` with 400 on each of three.

**Mend.** A step's byte of flags is full, but a value of which nothing is known was never marked as no number. That pair now says that the step is cut, for either cause. Version 13 reads such a step as the unknown one that it wrote itself.
A window has the reason `too_many_groups` while it has such a step and lacks more than it tolerates. `QueryScriptsTest` has both cases.

**Second reading.** Version 13 marks a value as no number only together with "certainly none among those that reported". A merge takes both from one copy, or clears the mark. So none of its steps reads as cut.
Both versions pass over the mark of a value that is unknown.
