# Bug 1767: an excused server stayed excused after it was heard at fault

Found by an independent test of alerts and pages.

**How it showed.** A server was down when a page opened, came back at fault while the alert was unknown, and died. The page ended.

**Cause.** The list of the excused shrank only when the alert fired.

**Fix.** It shrinks on every answer that says who is missing.

**Test.** `excused-until-heard.test`.

**Cost.** One write to the catalog when an excused server returns. If that write is lost and the server is missing again by the next beat, it stays excused.
