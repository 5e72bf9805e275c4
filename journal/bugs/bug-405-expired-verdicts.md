# Bug 405: a coordinator posted verdicts that had expired

**The rest is now [an assumption](../../docs/guarantees.md#what-no-design-can-see).** A proxy that repeats an acknowledged end closes the next page of that group for about 2 s. Have proxies retry no post.

`PageDeliveryTest.aCopyOfAnAcknowledgedEndClosesNoLaterPage` shows that, and is expected to fail.

**An attempt.** Numbering every page that starts within 16 minutes of any end takes one line, and gives the copy other labels than the next page. It was undone. Two cases of `PagesTest` failed, since a relapse no longer kept its labels, and every silence made from a flapping page would miss.

*Replaced by [pages](../pages.md).*

Found by the reviews of the promises on real processes and of a failed audit over lossy links that examined bbc28c73.

**How it showed.** After a coordinator's path to Alertmanager had stalled for some seconds, a resolved page fired again for a moment, and a firing one was resolved.

**The cause.** The sender took its answers, waited up to 10 s to read Alertmanager's alerts, and posted without looking at the time.

**The fix.** It reads first and takes the answers afterwards. It posts the most urgent changes first, and stops when an answer expires. An answer from before the end of its episode starts no page.

**The tests.** `PageDeliveryTest` and `ReconcilerTest`.

**The cost.** One more look at the answers for each send. Alertmanager has no conditional write, so a request that is itself delayed on its way can still arrive late. The next send corrects it, within 15 s.

**The attack.** The reported case no longer shows the bug on real processes. But stopping at an answer's expiry could starve the last pages of a long list: see [bug 403](bug-403-page-lost-with-its-server.md).

**Still open.** In a later run of the reported case, an end that a proxy had held for some seconds closed the next page for 0.4 s. `anEndThatArrivesLateLeavesTheNextPageOpen` shows it, and is expected to fail.

## Why the rest cannot be mended

A request that has not left its sender's kernel can be called back, which was [bug 1030](bug-1030-kernel-delivers-a-stale-post.md). One that a proxy or a router holds cannot, and its answer was current when it left. So only Alertmanager could refuse it, and that lets the last request to arrive win.
A trial with Alertmanager 0.25 posted 81 pairs of `startsAt` and `endsAt`, each of them absent, past or to come. Each of the 20 that can end a page also ended the next one, whichever of five starts that had.
Each of the 31 that can start a page also started one that had ended.

- To send no end, and let pages lapse, would resolve them whenever the coordinators are silent. To start no page until every earlier end is known to have arrived would lose it if one never does.
- A label that differs for each episode would keep an old end from a new page, but not an old start from its own. It would also make each incident another alert to Alertmanager, so that a silence made from one page would miss the next,
  and coordinators that did not agree on an episode, or had no room for it, would page twice. That would harm every user, where this bug needs a request to be held for a whole recovery and relapse.

**A review** found that an answer was not always current when its request left, which was [bug 956](bug-956-post-after-a-slow-connection.md). Of the rest it agreed with one half as a proof, and with the other as a judgement.

- A late start cannot be prevented. A page must outlast the coordinators' silence, so some post must keep it for hours, and that post can be the one that is held. No label changes that.
- A late end could be prevented by a label for each episode. But all coordinators must agree on the label before the first post, or each pages by itself. So a page would wait for the catalog, which
  [lost half of the short alerts of a wide incident](bug-402-silence-resolves-a-page.md#why-the-rest-cannot-be-mended) when it was tried. Pages without room would have no such label, and every page would be doubled during an upgrade.
  A late start would then also open a second page. The label itself was not tried. The bug resolves a page until the next post, and loses none.

**The other half.** Alertmanager knows an alert by its labels alone, and the trial shows that any end closes any page with the same labels. So there are only three ways to keep a held end from the next page.

| the way | why it is no fix |
| --- | --- |
| Send no end, and let each page lapse soon unless it is renewed. | The coordinators' silence then resolves every page. |
| Start no page while an earlier end has had no reply. | A request that is lost looks the same as one that is held, and its sender may have crashed. The page would never start. |
| Give the next page other labels. | Two coordinators that cannot reach each other or the catalog must each page at once, and must choose the same labels, or the page starts twice. One that has seen the alert clear in between must choose new ones. One that missed that beat cannot tell the relapse from one long incident, in which it must keep the old. |

Each breaks a promise about pages after a single fault, to prevent a breach that needs a request to be held through a whole recovery and relapse. So no sender can keep all the promises while requests are held for any length of time.

**In a real run.** The pages that came back in the recorder's seed 9209 were [bug 1030](bug-1030-kernel-delivers-a-stale-post.md).

**A second review agreed** that no sender can keep a held request from taking effect, since Alertmanager takes no condition and the sender no longer has the request. It read the trial's results, and did not repeat it.
A tolerant alert's page now does wait for one small catalog write, so a label for each episode costs less than the first review thought. But other alerts must page without the catalog, and the label would stop no late start.

It also took up the three ways in which a partition could still deliver a late post.

- *After a slow post* the next was waited for, whatever happened. **That is mended.** Once its answers have expired it is waited for only while its peer takes a new connection within 1 s, as a slow proxy does and a partition does not.
  `AlertmanagerClientTest.aPostAfterASlowOneIsCalledBackOnceAlertmanagerIsOutOfReach` failed before. The cost is two empty connections a second while such a post is waited for.
- *A short partition* cannot be mended. The post's answer is still current, or was half a second ago, and the sender cannot know that another coordinator has posted a later one. A shorter wait would narrow that, but any delay lets two posts cross.
- *A paused sender* runs no code, so only its kernel could call the post back. Linux does with `TCP_USER_TIMEOUT`, which Java 17 cannot set without a native library, and Leeway [ships none](../hosting-machines.md). That was not tried. It would not help when the whole machine is paused.

**Test today.** `PageDeliveryTest.anEndThatArrivesLateLeavesTheNextPageOpen` and `AlertmanagerClientTest.nothingIsPostedFromAnAnswerThatExpiredWhileTheConnectionWasMade`.
