package io.leeway.protocol.join;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.PacketCodec;
import io.leeway.protocol.seal.TokenNumber;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.protocol.wire.MalformedMessageException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Supplier;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/** The relay's end of the exchange. It belongs to one thread. */
public final class JoinServer {
  private static final System.Logger LOG = System.getLogger(JoinServer.class.getName());

  /** A stranger can aim these at any address, by forging the sender's. */
  static final int REFUSALS_PER_SECOND = 100;

  private static final SecureRandom SALTS = new SecureRandom();

  /** What the relay knows of its zone. */
  public interface Zone {
    /** Null while no coordinator serves the relay. */
    @Nullable SourceStatus statusOf(String source);

    /** The name of a label whose value the zone does not allow. */
    Optional<String> refusedLabel(Map<String, String> labels);

    /** Returns whether the roster has a source with just these labels, which pins then spare. */
    default boolean isEnrolledWith(String source, Map<String, String> labels) {
      return false;
    }

    /** Returns whether answers count or miss a run that has this id, and a key with this salt. */
    default boolean hasRun(String source, long salt) {
      return false;
    }

    /**
     * Notes that a running agent has asked for its key with an authentic token, and the verdict.
     */
    default void onKeyRequest(
        String source, SortedMap<String, String> labels, StatedMetrics metrics, Verdict verdict) {}

    /** Returns the ids on the roster whose keys a join token fetched. */
    default List<String> enrolledWith(TokenNumber token) {
      return List.of();
    }

    /** Notes that somebody has asked for a key with a token that is not authentic. */
    default void onWrongToken() {}
  }

  private final @Nullable Supplier<KeyRing> zoneKeys;
  private final Zone zone;
  private final Clock clock;
  private final PacketCodec.Socket socket;
  private final TokenBucket refusals;
  private final TokenUses uses;

  // Two limits, so that a flood with a stolen token cannot hold up a rotation.
  private final GrantLimit joins = new GrantLimit();
  private final GrantLimit renewals = new GrantLimit();

  /**
   * Creates a server.
   *
   * @param zoneKeys null if the relay runs without security
   */
  public JoinServer(
      @Nullable Supplier<KeyRing> zoneKeys, Zone zone, Clock clock, PacketCodec.Socket socket) {
    this.zoneKeys = zoneKeys;
    this.zone = zone;
    this.clock = clock;
    this.socket = socket;
    this.uses = new TokenUses(zone::enrolledWith);
    this.refusals = new TokenBucket(REFUSALS_PER_SECOND, REFUSALS_PER_SECOND, clock.monotonicUs());
  }

  /** Whether a packet is for this class, and is not a datagram. */
  public static boolean isRequest(ByteBuffer packet) {
    return packet.limit() > 0 && Byte.toUnsignedInt(packet.get(0)) == Envelope.REQUEST;
  }

  /**
   * Replies to the request that lies between 0 and the buffer's limit.
   *
   * @throws MalformedMessageException if it is garbage or is not authentic
   */
  public void receive(InetSocketAddress from, ByteBuffer packet) {
    Envelope envelope = Envelope.copyOf(packet);
    JoinRequest claimed = JoinRequest.open(envelope, null);
    KeyRing keys = zoneKeys == null ? null : zoneKeys.get();
    JoinToken.Claims token = claimed.token();
    boolean wantsFirstKey = token != null && claimed.publicKey() != null;
    SecretKey secret =
        secretsFor(claimed, keys).stream().filter(envelope::isSealedWith).findFirst().orElse(null);
    if (secret != null && (token == null || uses.hasRoom(token, claimed.source()))) {
      JoinRequest request = JoinRequest.open(envelope, secret);
      JoinReply reply = reply(from, request, envelope.tag(), keys, secret);
      if (token != null && wantsFirstKey) {
        uses.record(token, request.source());
        zone.onKeyRequest(request.source(), request.labels(), request.metrics(), reply.verdict());
      }
      send(from, reply, secret);
      return;
    }
    if (wantsFirstKey && secret != null) {
      // The token gives no key, but it shows that a server runs, which answers must then miss.
      JoinRequest request = JoinRequest.open(envelope, secret);
      zone.onKeyRequest(
          request.source(), request.labels(), request.metrics(), Verdict.TOKEN_USED_UP);
    } else if (wantsFirstKey) {
      zone.onWrongToken();
    }
    if (refusals.tryTake(clock.monotonicUs())) {
      Verdict verdict = keys == null ? Verdict.NO_SECURITY : Verdict.WRONG_KEY;
      send(from, new JoinReply(envelope.tag(), verdict, "", null), Credential.NONE.secret());
    }
    throw new MalformedMessageException(claimed.source() + " has the wrong key or join token");
  }

  private static List<SecretKey> secretsFor(JoinRequest request, @Nullable KeyRing keys) {
    JoinToken.Claims token = request.token();
    if (keys == null) {
      return token == null ? List.of(Credential.NONE.secret()) : List.of();
    }
    if (token == null) {
      return keys.forSource(request.source(), request.salt()).keys().stream()
          .map(KeyRing.Key::secret)
          .toList();
    }
    boolean forAnother = token.source() != null && !token.source().equals(request.source());
    return forAnother ? List.of() : token.secrets(keys);
  }

  private JoinReply reply(
      InetSocketAddress from,
      JoinRequest request,
      byte[] tag,
      @Nullable KeyRing keys,
      SecretKey proved) {
    SourceStatus status = zone.statusOf(request.source());
    if (status == null) {
      return new JoinReply(tag, Verdict.NO_COORDINATOR, "", null);
    }
    if (!status.admits(request.salt())) {
      return new JoinReply(tag, Verdict.WRONG_KEY, "", null);
    }
    String refusedLabel =
        zone.isEnrolledWith(request.source(), request.labels())
            ? ""
            : zone.refusedLabel(request.labels()).orElse("");
    Verdict verdict = judge(request.token(), status, refusedLabel);
    String label = verdict == Verdict.LABELS_REFUSED ? refusedLabel : "";
    byte[] publicKey = request.publicKey();
    boolean joining = verdict == Verdict.TOKEN_ACCEPTED;
    if (keys == null || publicKey == null) {
      return new JoinReply(tag, verdict, label, null);
    }
    boolean getsAll = joining || isRenewalDue(request, status, keys);
    if (!getsAll && !sealsWithDroppedKey(request, keys)) {
      return new JoinReply(tag, verdict, label, null);
    }
    if (!(joining ? joins : renewals).tryTake(request.source(), clock.monotonicUs())) {
      return new JoinReply(tag, Verdict.BUSY, "", null);
    }
    KeyRing ring = keys.forSource(request.source(), saltToGrant(request));
    EncryptedKeys granted =
        EncryptedKeys.encrypt(getsAll ? ring : ring.withOnly(proved), publicKey, tag);
    JoinToken.Claims token = request.token();
    if (joining && token != null) {
      String named = token.source() == null ? " numbered " + token.number() : "";
      LOG.log(
          Level.INFO,
          "Gave {0} at {1} its key, for a join token{2}",
          request.source(),
          from,
          named);
    }
    return new JoinReply(tag, verdict, label, granted);
  }

  /**
   * No two requests with a token for any id get the same key, so a thief cannot fetch the one that
   * a server will get later. A renewed key keeps its salt.
   */
  private static long saltToGrant(JoinRequest request) {
    JoinToken.Claims token = request.token();
    if (token == null) {
      return request.salt();
    }
    return token.isSalted() ? token.number().newSalt(SALTS) : 0;
  }

  private static Verdict judge(
      JoinToken.@Nullable Claims token, SourceStatus status, String refusedLabel) {
    if (token != null && MICROSECONDS.toSeconds(status.nowUs()) >= token.expiresAtSeconds()) {
      return Verdict.TOKEN_EXPIRED;
    }
    if (!refusedLabel.isEmpty()) {
      return Verdict.LABELS_REFUSED;
    }
    if (!status.active()) {
      return Verdict.STANDBY;
    }
    if (token == null) {
      return status.enrolled() ? Verdict.ENROLLED : Verdict.NOT_ENROLLED;
    }
    boolean inUse = status.enrolled() || status.reporting();
    return inUse && token.source() == null ? Verdict.ID_IN_USE : Verdict.TOKEN_ACCEPTED;
  }

  /**
   * A source is renewed only if it is enrolled or answers miss it. So a rotation ends every key
   * that operators cannot see, and hides no server that is refused. A relay that has not had the
   * latest step never takes an agent back.
   */
  private boolean isRenewalDue(JoinRequest request, SourceStatus status, KeyRing keys) {
    return request.token() == null
        && (status.enrolled() || zone.hasRun(request.source(), request.salt()))
        && request.rotationStep() < keys.rotationStep();
  }

  /** Such a source cannot enrol until it uses the newer key that it holds, so it gets that back. */
  private static boolean sealsWithDroppedKey(JoinRequest request, KeyRing keys) {
    return request.token() == null && keys.hasDroppedKeyUsedAt(request.rotationStep());
  }

  private void send(InetSocketAddress to, JoinReply reply, SecretKey secret) {
    socket.send(to, Envelope.seal(Envelope.REPLY, reply::write, secret).bytes());
  }
}
