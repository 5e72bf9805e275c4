package io.leeway.coordinator.cluster;

import static io.leeway.coordinator.cluster.PeerPositions.NEVER;
import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Fingerprints;
import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.frame.LogEntries;
import io.leeway.coordinator.frame.LogPosition;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's log, with the other coordinators to stand in while it is out of reach.
 *
 * <p>A coordinator acknowledges only what it has applied. So a copy holds every write that was
 * acknowledged before some moment, if every listed coordinator has said since then how far it has
 * read, and the copy has reached them all. The coordinators then <em>agree</em>. They tell each
 * other at every beat, and are asked whenever a confirmation is late. Entries that only a peer has
 * are copied from it. A coordinator takes no part until the log itself has confirmed its copy once,
 * since it may have acknowledged more before it was restarted.
 *
 * <p>A catalog on old disks gives out the same indexes again. So an index is always told with its
 * entry's {@linkplain Fingerprints fingerprint}, and counts only if this copy has that entry.
 */
public final class PeerLog implements CatalogLog, CatalogLog.Listener {
  private record Offer(long index, Supplier<byte[]> snapshot) {}

  private static final String LOST_AN_ENTRY =
      "the catalog has lost an entry that this coordinator has read, so it was erased or rolled"
          + " back. Start this coordinator again.";

  private final String self;
  private final String address;
  private final CatalogLog log;
  private final Peers peers;
  private final Clock clock;
  private final LogCopy copy = new LogCopy();
  private final PeerPositions afterBeats = new PeerPositions();
  private final PeerPositions afterTokens = new PeerPositions();

  /** By peer, the last index that it has told. */
  private final Map<String, Long> indexes = new HashMap<>();

  /** Is added to each token that is sent, so that no answer to an earlier run of this counts. */
  private final long tokenOffset;

  private @Nullable Listener listener;
  private @Nullable Offer offer;
  private HistoryId history = HistoryId.UNKNOWN;
  private boolean isLoaded;
  private boolean isAbandoned;

  /** Whether the copy lists another process under this id, for which this one must not speak. */
  private boolean isListedElsewhere;

  private boolean hasNews;
  private long toldBeatUs;
  private long agreedBeatUs = NEVER;
  private long lastToken;
  private long confirmedToken;
  private long askedToken;
  private long agreedToken;

  /** When the log was first asked for a confirmation that it has yet to give. */
  private long unconfirmedSinceUs;

  /** The index that is to be copied unless the log delivers it first, and when. */
  private long awaitedIndex;

  private long copyAtUs;
  private long readAtUs = Long.MIN_VALUE;

  /** Takes a random number that no earlier run of this coordinator is likely to have had. */
  public PeerLog(String self, String address, CatalogLog log, Peers peers, Clock clock, long run) {
    this.self = self;
    this.address = address;
    this.log = log;
    this.peers = peers;
    this.clock = clock;
    this.tokenOffset = run >>> 2;
  }

  /** Names the listener to which all that this one hears is passed on. */
  public void deliverTo(Listener next) {
    listener = next;
  }

  /** Returns the last beat after which the coordinators have agreed. */
  public long agreedBeatUs() {
    return agreedBeatUs;
  }

  /** Returns when the log itself last delivered an entry. */
  long readAtUs() {
    return readAtUs;
  }

  /** Returns the frame that tells a peer between beats how far this copy has got. */
  LogPosition position(long revision) {
    return position(isSilent() ? 0 : revision, 0, 0, 0);
  }

  private LogPosition position(long revision, long beatUs, long asks, long answers) {
    long index = isLoaded ? copy.index() : 0;
    return new LogPosition(
        history, index, copy.fingerprintAt(index), revision, beatUs, asks, answers);
  }

  /** Returns whether this copy has come far enough to be compared with a peer's position. */
  boolean hasReached(LogPosition position) {
    return position.index() <= copy.index();
  }

  /** Returns whether this copy is sure to have all that a peer had at a position. */
  boolean includes(LogPosition position) {
    return copy.includes(position.index(), position.fingerprint());
  }

  /** Returns whether this copy may vouch for anything, by the rules that agreement follows. */
  boolean takesPart(Catalog catalog) {
    return isLoaded && !isAbandoned && isListedIn(catalog);
  }

  /** Returns whether a copy lists this very process, and not only its id. */
  boolean isListedIn(Catalog catalog) {
    CoordinatorEntry listed = catalog.placement().coordinator(self);
    return listed != null && listed.address().equals(address);
  }

  boolean isListedElsewhereIn(Catalog catalog) {
    return catalog.placement().coordinator(self) != null && !isListedIn(catalog);
  }

  private boolean isSilent() {
    return !isLoaded || isAbandoned || isListedElsewhere;
  }

  /** Returns whether a peer has told how far it has read, after the last beat or the one before. */
  boolean hasLatelyTold(String peer, Timetable timetable) {
    return afterBeats.hasToldSince(peer, toldBeatUs - timetable.beatUs());
  }

  /**
   * Does what is due.
   *
   * @param catalog the result of all that has been passed on
   * @param quorumUs the least that a confirmation by the log takes
   */
  public void poll(TimeFix now, boolean trustsClock, Catalog catalog, long quorumUs) {
    isListedElsewhere = isListedElsewhereIn(catalog);
    if (isSilent()) {
      return;
    }
    long nowUs = now.monotonicUs();
    long beatUs =
        trustsClock ? catalog.settings().timetable().beatAtOrBefore(now.time().earliestUs()) : 0;
    boolean asks = nowUs >= askAtUs(quorumUs);
    if (asks || beatUs != toldBeatUs) {
      askedToken = asks ? lastToken : askedToken;
      if (beatUs < toldBeatUs) {
        afterBeats.clear();
      }
      toldBeatUs = beatUs;
      peers.broadcast(position(catalog.revision(), beatUs, asks ? tokenOffset + lastToken : 0, 0));
      hasNews = true;
    }
    if (hasNews) {
      hasNews = false;
      review(catalog, nowUs, quorumUs);
    }
    maybeCopy(nowUs);
  }

  /** Returns when it is next to be polled, apart from the beats. */
  public long dueAtUs(long quorumUs) {
    return isSilent()
        ? Long.MAX_VALUE
        : Math.min(askAtUs(quorumUs), copy.index() < awaitedIndex ? copyAtUs : Long.MAX_VALUE);
  }

  private long askAtUs(long quorumUs) {
    return lastToken > Math.max(confirmedToken, askedToken)
        ? unconfirmedSinceUs + CatalogTimes.hedgeUs(quorumUs)
        : Long.MAX_VALUE;
  }

  private void review(Catalog catalog, long nowUs, long quorumUs) {
    indexes.keySet().retainAll(peers.ids());
    afterBeats.keepOnly(peers.ids());
    afterTokens.keepOnly(peers.ids());
    copy.forgetUpTo(
        peers.ids().stream()
            .mapToLong(peer -> indexes.getOrDefault(peer, 0L))
            .reduce(copy.index(), Math::min));
    if (copy.index() >= awaitedIndex) {
      awaitedIndex = indexes.values().stream().reduce(0L, Math::max);
      copyAtUs = nowUs + CatalogTimes.copyAfterUs(quorumUs);
    }
    // A copy that does not list this coordinator may be from before there was any.
    if (catalog.placement().coordinator(self) != null) {
      agreedBeatUs =
          toldBeatUs == 0 ? NEVER : afterBeats.latestReached(peers.ids(), toldBeatUs, copy);
      long token = afterTokens.latestReached(peers.ids(), askedToken, copy);
      if (token > agreedToken) {
        agreedToken = token;
        listener().onAgreed(token);
      }
    }
  }

  private void maybeCopy(long nowUs) {
    if (copy.index() < awaitedIndex && nowUs >= copyAtUs) {
      copyAtUs = nowUs + CatalogTimes.RETRY_US;
      peers.ids().stream()
          .filter(id -> indexes.getOrDefault(id, 0L) >= awaitedIndex && peers.isInTouch(id, nowUs))
          .limit(2)
          .forEach(this::askForEntries);
    }
  }

  private void askForEntries(String peer) {
    peers.send(peer, entriesAfter(copy.index(), List.of()));
  }

  private LogEntries entriesAfter(long index, List<byte[]> entries) {
    String position = entries.isEmpty() ? "" : log.position();
    return new LogEntries(history, index, copy.fingerprintAt(index), position, entries);
  }

  /** Takes a peer's position, and answers it if it asks. */
  public void onPosition(String peer, LogPosition position, TimeFix now) {
    if (!takesPartIn(position.history())) {
      return;
    }
    hasNews = true;
    indexes.put(peer, position.index());
    // A beat that has not come yet shows a wrong clock, and would vouch for all those before it.
    if (toldBeatUs != 0 && position.beatUs() != 0 && position.beatUs() <= now.time().latestUs()) {
      afterBeats.add(peer, position.beatUs(), position);
    }
    long token = position.answers() - tokenOffset;
    if (token > 0 && token <= askedToken) {
      afterTokens.add(peer, token, position);
    }
    if (position.asks() != 0) {
      peers.send(peer, position(0, 0, 0, position.asks()));
    }
  }

  /** Takes the entries that a peer sends, or sends those that it asks for. */
  public void onEntries(String peer, LogEntries frame) {
    if (!takesPartIn(frame.history()) || !copy.includes(frame.afterIndex(), frame.fingerprint())) {
      return;
    } else if (frame.entries().isEmpty()) {
      List<byte[]> entries = copy.after(frame.afterIndex());
      if (!entries.isEmpty()) {
        peers.send(peer, entriesAfter(frame.afterIndex(), entries));
      }
      return;
    }
    log.onCopied(frame.position());
    long indexBefore = copy.index();
    long index = frame.afterIndex();
    for (byte[] entry : frame.entries()) {
      if (++index <= copy.index() && !copy.includes(index, Fingerprints.of(entry))) {
        return;
      } else if (copy.takeFromPeer(index, entry)) {
        hasNews = true;
        listener().onEntry(index, entry);
      }
    }
    if (copy.index() > indexBefore && copy.index() < awaitedIndex) {
      askForEntries(peer);
    }
  }

  /** An index means nothing in another history. */
  private boolean takesPartIn(HistoryId theirs) {
    return !isSilent() && theirs.equals(history);
  }

  @Override
  public void append(byte[] entry) {
    log.append(entry);
  }

  @Override
  public void confirm(long token) {
    if (confirmedToken == lastToken) {
      unconfirmedSinceUs = clock.monotonicUs();
    }
    lastToken = token;
    log.confirm(token);
  }

  @Override
  public void compact(long index, byte[] snapshot) {
    compactLater(index, () -> snapshot);
  }

  @Override
  public void compactLater(long index, Supplier<byte[]> snapshot) {
    offer = new Offer(index, snapshot);
    passOnOffer();
  }

  /** A snapshot of entries that only a peer has given could put another history in the log. */
  private void passOnOffer() {
    if (offer != null && offer.index() <= copy.checkedIndex()) {
      Offer checked = offer;
      offer = null;
      log.compactLater(checked.index(), checked.snapshot());
    }
  }

  @Override
  public @Nullable String whyUnconfirmed() {
    return log.whyUnconfirmed();
  }

  @Override
  public void whenRemembered(Runnable done) {
    log.whenRemembered(done);
  }

  @Override
  public void onLaterHistory(HistoryId later) {
    log.onLaterHistory(later);
  }

  /** The log has checked only the entries that it delivered against the new history. */
  @Override
  public void onHistory(HistoryId next) {
    if (!next.equals(history)) {
      if (copy.isAheadOfTheLog()) {
        abandon(LOST_AN_ENTRY);
      }
      history = next;
      indexes.clear();
      afterBeats.clear();
      afterTokens.clear();
      awaitedIndex = 0;
    }
    if (!isAbandoned) {
      listener().onHistory(next);
    }
  }

  @Override
  public void onSnapshot(long index, byte[] snapshot) {
    prepare(index, snapshot).run();
  }

  @Override
  public Runnable prepare(long index, byte[] snapshot) {
    return prepare(index, Fingerprints.UNKNOWN, snapshot);
  }

  @Override
  public Runnable prepare(long index, long fingerprint, byte[] snapshot) {
    Runnable rest = listener().prepare(index, snapshot);
    return () -> {
      if (isAbandoned) {
        return;
      } else if (copy.contradicts(index, fingerprint)) {
        abandon(LOST_AN_ENTRY);
      } else if (copy.takeSnapshot(index, fingerprint)) {
        hasNews = true;
        rest.run();
      }
    };
  }

  @Override
  public void onEntry(long index, byte[] entry) {
    readAtUs = clock.monotonicUs();
    if (isAbandoned) {
      return;
    } else if (!copy.isAheadOfTheLog()) {
      copy.append(entry);
      hasNews = true;
      listener().onEntry(index, entry);
    } else if (copy.check(entry)) {
      passOnOffer();
    } else {
      abandon(LOST_AN_ENTRY);
    }
  }

  @Override
  public void onCurrent(long token) {
    if (!isAbandoned) {
      isLoaded = true;
      confirmedToken = Math.max(confirmedToken, token);
      unconfirmedSinceUs = clock.monotonicUs();
      listener().onCurrent(token);
    }
  }

  @Override
  public void abandon(String reason) {
    isAbandoned = true;
    agreedBeatUs = NEVER;
    log.abandon(reason);
  }

  private Listener listener() {
    return requireNonNull(listener);
  }
}
