# Bug 1725: secrets in URLs were shown

Found by an independent test of the limits.

**How it showed.** An exporter's `?token=` reached the agent's log and metrics. An Alertmanager's password with a `/` reached the status,
and one with a `^` was quoted in a refusal.

**Cause.** Names and messages held whole URLs, and an unescaped password was taken for a path.

**Fix.** An exporter's URL is shown without its parameters' values, but for a plain `module` or `target`. An Alertmanager's URL with an `@`
outside its authority is refused, and no refusal quotes it.

**Test.** `HttpPageTest.aFailureDoesNotShowTheSecretsInItsUrl` and `AlertingOptionsTest`.

**Cost.** Inputs that differ only in another parameter have the same name.
