# Bug 956: a post left after its answer had expired

Found in a review of the fixes of pages.

**How it showed.** A review of [bug 405](bug-405-expired-verdicts.md) found that a sender looked at the time before it made its connection, which may take up to 10 s as a partition heals.
So it could start a page that had ended, with no proxy in the way.

**The cause.** The request's body was fixed before there was a connection.

**The fix.** The body is chosen when the connection asks for it. If the answers have expired by then it is an empty list, so that the connection is kept for the next send.

**The tests.** `AlertmanagerClientTest.nothingIsPostedFromAnAnswerThatExpiredWhileTheConnectionWasMade` failed before. Its answer expires after the first look, and it does not delay a real connection.

**The cost.** If Alertmanager closes every connection, and a new one takes longer than an answer lasts, nothing is posted. The fix has had a reading, but no independent attack.
