# Bug 1030: a post that a partition had held up was delivered when it healed

**How it showed.** Found by the recorder, seed 9209, with real processes. Three pages came back 0.8 s after they had ended, and ended again 0.25 s later. That was first taken for [bug 405](bug-405-expired-verdicts.md).

**The cause.** The record has no posts, but it leaves little else. One coordinator had restarted, and never saw those alerts fire. It found them unknown at 79.3 s, which has it post their pages again with `waiting_for`, and was cut off from 79.5 s to 82.5 s.
Its answers expired at 81.2 s, so it could make no new post. The pages came back between 82.6 s and 82.9 s, which is when TCP sends a packet of 79.5 s for the fifth time.
So the post had never left the sender's kernel, and could have been called back. But the sender waited 10 s for its reply, and then closed its socket in the ordinary way, after which the kernel goes on sending.

**The fix.** A post that has no reply 0.5 s after its answers have expired is called back, by a reset of its connection. The sockets are set to do the same when the process dies.
The JDK's client cannot do that, so `HttpConnector` uses Vert.x's, with the JDK's trust, resolver and proxy as before.

A slow proxy may drop a request whose client has gone, and then no page would ever get through. So after a post that had no reply in time, the next is waited for, for up to 10 s.

**The tests.** `AlertmanagerClientTest.aPostThatHasNotArrivedWhenItsAnswersExpireNeverArrives` and `anAlertmanagerThatIsSlowerThanAnAnswerLastsIsWaitedForTheNextTime` failed before.

**The cost.** When Alertmanager becomes slow, one post is made twice. Each Alertmanager takes one more thread.

**The attack.** With a real Alertmanager and every packet to it dropped for 3 s, the old code's post started a page 1.5 s after its answer had expired, and the new code's never did.
The new client was tried with names, IPv4 and IPv6 addresses, TLS, a wrong name, an unknown authority, a password and a proxy. That found two faults with IPv6 addresses, which are mended.
A post can still arrive up to 0.5 s after its answers expire, a second more if the previous post was slow, and later still if its sender is paused. That remains under bug 405.

**An attack** on real processes put nine kinds of proxy before Alertmanager, with 450 pages, and found nothing.
