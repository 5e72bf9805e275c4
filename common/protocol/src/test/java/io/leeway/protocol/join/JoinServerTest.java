package io.leeway.protocol.join;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.join.JoinExchange.Outcome;
import io.leeway.protocol.join.JoinExchange.Purpose;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.TokenNumber;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireWriter;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What SECURITY.md says of join tokens and of renewal, under attack. */
class JoinServerTest implements JoinServer.Zone, Clock {
  private static final InetSocketAddress SENDER = new InetSocketAddress("127.0.0.1", 1);
  private static final long EXPIRY_US = 3_600_000_000L;

  private KeyRing zoneKeys = KeyRing.random();
  private final Credential token = token(zoneKeys, null);
  private final Set<String> enrolled = new HashSet<>(Set.of("old"));
  private final Set<String> reporting = new HashSet<>();
  private final Set<String> asking = new HashSet<>();
  private final Set<String> beyondLimit = new HashSet<>();
  private final List<byte[]> replies = new ArrayList<>();
  private final JoinServer server =
      new JoinServer(() -> zoneKeys, this, this, (to, packet) -> replies.add(packet));
  private boolean linked = true;
  private boolean active = true;
  private List<String> enrolledWithTokens = List.of();
  private long enrolledSalt;
  private Map<String, String> statedLabels = Map.of();
  private long nowUs;

  @Test
  void aTokenGetsTheKeyOfANewId() {
    KeyRing granted = requireNonNull(ask("new", token).keys());
    assertThat(granted.salt()).isPositive();
    assertThat(granted).isEqualTo(zoneKeys.forSource("new", granted.salt()));
  }

  @Test
  void aLimitedTokenServesOnlyItsFirstIds() {
    Credential forTwo = limitedToken(2);
    complete(new JoinExchange("checked", new TreeMap<>(), forTwo, Purpose.CHECK));

    for (String id : List.of("a", "b", "a")) {
      assertThat(ask(id, forTwo).keys()).isNotNull();
    }
    assertRefused("c", forTwo, Verdict.WRONG_KEY);
    assertThat(ask("c", limitedToken(2)).keys()).isNotNull();
  }

  /** A server that was refused goes on asking while its relay restarts (bug 3202). */
  @Test
  void anIdThatAsksBeforeTheRosterIsKnownTakesNoPlaceOfAnEnrolledOne() {
    Credential forTwo = limitedToken(2);
    linked = false;
    assertRefused("b", forTwo, Verdict.NO_COORDINATOR);
    assertRefused("c", forTwo, Verdict.NO_COORDINATOR);

    linked = true;
    enrolledWithTokens = List.of("a");

    assertRefused("c", forTwo, Verdict.WRONG_KEY);
    assertThat(ask("b", forTwo).keys()).isNotNull();
  }

  @Test
  void aLimitCannotBeRaisedOrDropped() {
    JoinToken real = JoinToken.issueLimited(zoneKeys, Instant.ofEpochSecond(3_600), 1);

    for (int limit : List.of(0, 2)) {
      JoinToken.Claims edited =
          new JoinToken.Claims(3_600, null, true, limit, real.claims().serial());
      assertRefused("a", Credential.of(new JoinToken(edited, real.secret())), Verdict.WRONG_KEY);
    }
  }

  /** Bug 5409. */
  @Test
  void aServerBeyondATokensLimitGetsNoKeyAndIsToldOf() {
    Credential forOne = limitedToken(1);
    ask("a", forOne);

    assertRefused("b", forOne, Verdict.WRONG_KEY);

    assertThat(beyondLimit).containsExactly("b");
  }

  /** Each request that the zone is told of makes a missing member (bugs 1640 and 5409). */
  @Test
  void anExpiredTokenGivesNoMorePlacesThanItsLimitAndMakesNoMissingMemberOnceRevoked() {
    Credential forThree = limitedToken(3);
    nowUs = EXPIRY_US;

    IntStream.range(0, 600).forEach(id -> ask("made-up" + id, forThree));
    zoneKeys = zoneKeys.revoking(requireNonNull(token.token()).number());
    ask("another", token);

    assertThat(asking).containsExactlyInAnyOrder("made-up0", "made-up1", "made-up2");
    assertThat(beyondLimit).hasSize(597).doesNotContain("another");
  }

  @Test
  void aRevokedTokenTakesItsOwnKeysWithItAndNoOthers() {
    KeyRing ofStolen = requireNonNull(ask("a", token).keys());
    Credential other = limitedToken(5);
    KeyRing ofOther = requireNonNull(ask("b", other).keys());

    zoneKeys = KeyRing.parse(zoneKeys.revoking(requireNonNull(token.token()).number()).text());

    assertRefused("c", token, Verdict.WRONG_KEY);
    assertRefused("a", Credential.of(ofStolen).get(0), Verdict.WRONG_KEY);
    assertRefused("b", Credential.of(ofOther).get(0), Verdict.NOT_ENROLLED);
    assertThat(ask("c", other).keys()).isNotNull();
  }

  private Credential limitedToken(int maxServers) {
    Instant expiresAt = Instant.ofEpochSecond(EXPIRY_US / 1_000_000);
    return Credential.of(
        JoinToken.parse(JoinToken.issueLimited(zoneKeys, expiresAt, maxServers).text()));
  }

  @Test
  void aRequestDoesNotShowItsLabels() {
    JoinExchange exchange =
        new JoinExchange("new", new TreeMap<>(Map.of("team", "payments")), token, Purpose.GET_KEYS);

    assertThat(new String(exchange.request(), StandardCharsets.ISO_8859_1))
        .doesNotContain("team", "payments");
    complete(exchange);
    assertThat(statedLabels).isEqualTo(Map.of("team", "payments"));
  }

  @Test
  void anAgentThatDoesNotEncryptIsRefusedByItsVersion() {
    byte[] publicKey = EncryptedKeys.newKeyPair().getPublic().getEncoded();
    Consumer<WireWriter> fields =
        out -> {
          out.bytes(new byte[400])
              .text("new")
              .labels(new TreeMap<>(Map.of("team", "a")))
              .fixed64(1);
          out.optional(token.token(), JoinToken.Claims::write)
              .unsigned(0)
              .flag(true)
              .bytes(publicKey);
        };

    byte[] request = Envelope.seal(Envelope.REQUEST, 5, fields, token.secret()).bytes();

    assertThatThrownBy(() -> server.receive(SENDER, ByteBuffer.wrap(request)))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("version 5");
    assertThat(asking).isEmpty();
    assertThat(replies).isEmpty();
  }

  @Override
  public void onKeyRequest(
      String source, SortedMap<String, String> labels, StatedMetrics metrics, Verdict verdict) {
    statedLabels = labels;
    (verdict == Verdict.TOKEN_USED_UP ? beyondLimit : asking).add(source);
  }

  @Test
  void aTokenOfVersion5OrACatalogOfVersion5GivesAKeyWithNoSalt() {
    JoinToken.Claims old = new JoinToken.Claims(EXPIRY_US / 1_000_000, null, false);
    SecretKey secret = zoneKeys.inUse().derive("join " + old.expiresAtSeconds()).secret();
    assertThat(ask("new", new Credential(secret, old, 0)).keys())
        .isEqualTo(zoneKeys.forSource("new"));
    assertRefused("new", new Credential(token.secret(), old, 0), Verdict.WRONG_KEY);
  }

  @Test
  void aCheckGetsAVerdictAndNoKey() {
    assertThat(complete(new JoinExchange("new", new TreeMap<>(), token, Purpose.CHECK)))
        .isEqualTo(Outcome.of(Verdict.TOKEN_ACCEPTED));
  }

  @Test
  void aTokenEndsAtItsExpiryWhichCannotBeMoved() {
    nowUs = EXPIRY_US - 1;
    assertThat(ask("new", token).keys()).isNotNull();
    assertRefused("new", token, Verdict.TOKEN_EXPIRED);

    JoinToken.Claims later = new JoinToken.Claims(Long.MAX_VALUE, null);
    assertRefused("new", new Credential(token.secret(), later, 0), Verdict.WRONG_KEY);
  }

  @Test
  void anotherZonesTokenOrKeyIsWorthless() {
    assertRefused("new", token(KeyRing.random(), null), Verdict.WRONG_KEY);
    assertRefused("old", keyOf(KeyRing.random(), "old"), Verdict.WRONG_KEY);
  }

  @Test
  void aTokenCannotTakeAnIdThatIsEnrolledOrIsAboutToBe() {
    reporting.add("enrolling");
    assertRefused("old", token, Verdict.ID_IN_USE);
    assertRefused("enrolling", token, Verdict.ID_IN_USE);

    JoinToken.Claims forOld = new JoinToken.Claims(EXPIRY_US / 1_000_000, "old");
    assertRefused("old", new Credential(token.secret(), forOld, 0), Verdict.WRONG_KEY);
    assertRefused("old", new Credential(token.secret(), null, 0), Verdict.WRONG_KEY);
  }

  @Test
  void aRelayThatMayNotKnowWhichIdsAreInUseGivesNoKey() {
    active = false;
    assertRefused("new", token, Verdict.STANDBY);
    linked = false;
    assertRefused("new", token, Verdict.NO_COORDINATOR);
  }

  /** Otherwise a key that was never enrolled could fetch its successor in a rotation. */
  @Test
  void aSourcesKeyCannotMakeATokenForItsId() {
    long expiry = EXPIRY_US / 1_000_000;
    KeyRing.Key homemade = zoneKeys.forSource("unseen").inUse().derive("join " + expiry);

    assertRefused(
        "unseen",
        new Credential(homemade.secret(), new JoinToken.Claims(expiry, "unseen"), 0),
        Verdict.WRONG_KEY);
  }

  @Test
  void aKeyThatAThiefFetchedEarlyIsNotTheOneThatTheServerGets() {
    KeyRing stolen = ask("future", token).keys();

    assertThat(ask("future", token(zoneKeys, "future")).keys()).isNotNull().isNotEqualTo(stolen);
    assertThat(ask("future", token).keys()).isNotNull().isNotEqualTo(stolen);
  }

  @Test
  void onlyTheKeyThatAnIdEnrolledWithIsRenewed() {
    KeyRing stolen = requireNonNull(ask("future", token).keys());
    KeyRing own = requireNonNull(ask("future", token).keys());
    enrolled.add("future");
    enrolledSalt = own.salt();
    zoneKeys = new KeyRing(List.of(zoneKeys.inUse(), KeyRing.Key.random(2)));

    assertRefused("future", Credential.of(stolen).get(0), Verdict.WRONG_KEY);
    KeyRing disguised = new KeyRing(stolen.keys(), Map.of(), own.salt());
    assertRefused("future", Credential.of(disguised).get(0), Verdict.WRONG_KEY);
    assertThat(ask("future", Credential.of(own).get(0)).keys())
        .isEqualTo(zoneKeys.forSource("future", own.salt()));
  }

  @Test
  void aTokenForOneIdRestoresItsKeyAndGetsNoOther() {
    Credential forOld = token(zoneKeys, "old");
    assertThat(ask("old", forOld).keys()).isEqualTo(zoneKeys.forSource("old"));
    assertRefused("new", forOld, Verdict.WRONG_KEY);
  }

  @Test
  void refusedLabelsAreNamedToAKeyHolderAndToNobodyElse() {
    TreeMap<String, String> labels = new TreeMap<>(Map.of("site", "elsewhere"));
    assertThat(complete(new JoinExchange("new", labels, token, Purpose.GET_KEYS)))
        .isEqualTo(new Outcome(Verdict.LABELS_REFUSED, "site", null));
    assertThat(complete(new JoinExchange("new", labels, Credential.NONE, Purpose.GET_KEYS)))
        .isEqualTo(Outcome.of(Verdict.WRONG_KEY));
  }

  @Test
  void aStrangerGetsTheSameReplyWhateverTheIdOrTheRelaysState() {
    for (String id : List.of("old", "new", "any")) {
      linked = !id.equals("any");
      ask(id, Credential.NONE);
    }
    assertThat(replies)
        .map(reply -> new Envelope(reply).read(Envelope.REPLY, JoinReply::read))
        .allMatch(reply -> reply.verdict() == Verdict.WRONG_KEY && reply.label().isEmpty());
    assertThat(replies).allMatch(reply -> reply.length == lastReply().limit());
  }

  @Test
  void anEavesdropperWithTheSameTokenLearnsNoKey() {
    JoinExchange victim = exchange("new", token);
    byte[] key = requireNonNull(complete(victim).keys()).inUse().secret().getEncoded();

    String recording = text(victim.request()) + text(lastReply().array());
    assertThat(recording)
        .doesNotContain(text(key), Base64.getEncoder().encodeToString(key))
        .doesNotContain(text(token.secret().getEncoded()));
    JoinReply reply = Envelope.copyOf(lastReply()).read(Envelope.REPLY, JoinReply::read);
    EncryptedKeys keys = requireNonNull(reply.keys());
    assertThatThrownBy(() -> keys.decrypt(EncryptedKeys.newKeyPair(), reply.requestTag()))
        .isInstanceOf(MalformedMessageException.class);
  }

  @Test
  void aRecordedReplyAnswersNoLaterRequest() {
    Credential key = keyOf(zoneKeys, "old");
    complete(new JoinExchange("old", new TreeMap<>(), key, Purpose.CHECK));
    JoinExchange later = new JoinExchange("old", new TreeMap<>(), key, Purpose.CHECK);
    assertThatThrownBy(() -> later.read(lastReply())).isInstanceOf(MalformedMessageException.class);
  }

  @Test
  void aChangedRequestOrReplyYieldsNoKey() {
    JoinExchange exchange = exchange("new", token);
    for (byte[] changed : damaged(exchange.request())) {
      assertThatThrownBy(() -> server.receive(SENDER, ByteBuffer.wrap(changed)))
          .isInstanceOf(MalformedMessageException.class);
    }
    assertThat(complete(exchange).keys()).isNotNull();
    for (byte[] changed : damaged(lastReply().array())) {
      try {
        assertThat(exchange.read(ByteBuffer.wrap(changed)))
            .isEqualTo(Outcome.of(Verdict.WRONG_KEY));
      } catch (MalformedMessageException e) {
        assertThat(e).hasMessageNotContaining("decrypted");
      }
    }
  }

  @Test
  void anAgentFollowsEachStepOfARotationAndIsNeverTakenBack() {
    KeyRing.Key old = zoneKeys.inUse();
    KeyRing.Key next = KeyRing.Key.random(2);
    KeyRing held = zoneKeys.forSource("old");
    assertThat(ask("old", Credential.of(held).get(0))).isEqualTo(Outcome.of(Verdict.ENROLLED));
    for (var step : List.of(List.of(old, next), List.of(next, old), List.of(next))) {
      zoneKeys = new KeyRing(step);
      held = requireNonNull(ask("old", Credential.of(held).get(0)).keys());
      assertThat(held).isEqualTo(zoneKeys.forSource("old"));
    }
    assertRefused("new", token, Verdict.WRONG_KEY);

    zoneKeys = new KeyRing(List.of(next, old));
    assertThat(ask("old", Credential.of(held).get(0)).keys()).isNull();
  }

  @Test
  void aKeyRenewsOnlyItsOwnIdAndOnlyWhileThatIsEnrolled() {
    KeyRing before = zoneKeys;
    zoneKeys = new KeyRing(List.of(before.inUse(), KeyRing.Key.random(2)));
    assertRefused("old", keyOf(before, "hidden"), Verdict.WRONG_KEY);
    assertRefused("hidden", keyOf(before, "hidden"), Verdict.NOT_ENROLLED);
  }

  @Test
  void aServerThatWasOffFromAfterAddIsLeftWithOnlyTheNewerOfItsOwnKeys() {
    KeyRing.Key second = KeyRing.Key.random(2);
    KeyRing added = new KeyRing(List.of(zoneKeys.inUse(), second));
    Credential newer = Credential.of(added.forSource("hidden")).get(1);
    KeyRing dropped = new KeyRing(List.of(second));

    for (KeyRing later : List.of(dropped, new KeyRing(List.of(second, KeyRing.Key.random(3))))) {
      zoneKeys = later;
      nowUs += 60_000_000;
      assertThat(ask("hidden", newer).keys()).isEqualTo(dropped.forSource("hidden"));
      assertRefused("hidden", keyOf(dropped, "hidden"), Verdict.NOT_ENROLLED);
    }
  }

  @Test
  void aRevokedKeyAndTheTokensForItsIdAreWorthlessAndOtherKeysAreUnchanged() {
    KeyRing before = zoneKeys;
    zoneKeys = KeyRing.parse(before.revoking("old").text());
    assertRefused("old", keyOf(before, "old"), Verdict.WRONG_KEY);
    assertRefused("old", token(before, "old"), Verdict.WRONG_KEY);
    assertRefused("old", token, Verdict.ID_IN_USE);
    assertThat(zoneKeys.forSource("other")).isEqualTo(before.forSource("other"));
    assertThat(ask("old", token(zoneKeys, "old")).keys()).isEqualTo(zoneKeys.forSource("old"));
  }

  @Test
  void theLongestReplyIsShorterThanTheShortestRequest() {
    zoneKeys = new KeyRing(List.of(KeyRing.Key.random(99_999_998), KeyRing.Key.random(99_999_999)));
    EncryptedKeys keys =
        EncryptedKeys.encrypt(
            zoneKeys.forSource("s", 1L << 53),
            EncryptedKeys.newKeyPair().getPublic().getEncoded(),
            new byte[32]);
    JoinReply longest = new JoinReply(new byte[32], Verdict.ENROLLED, "x".repeat(100), keys);
    JoinExchange shortest = new JoinExchange("s", new TreeMap<>(), Credential.NONE, Purpose.CHECK);
    assertThat(Envelope.seal(Envelope.REPLY, longest::write, token.secret()).bytes())
        .hasSizeLessThan(shortest.request().length);
  }

  @Test
  void aFloodOfForgeriesDrawsFewRepliesAndKeepsNobodyOut() {
    byte[] forged = exchange("new", Credential.NONE).request();
    for (int i = 0; i < 10 * JoinServer.REFUSALS_PER_SECOND; i++) {
      deliver(forged);
    }
    assertThat(replies).hasSize(JoinServer.REFUSALS_PER_SECOND);
    assertThat(complete(exchange("new", token)).keys()).isNotNull();
  }

  @Test
  void aReplayedRequestTakesOneTurnAndKeepsNobodyOut() {
    JoinExchange recorded = exchange("new", token);
    complete(recorded);
    for (int i = 0; i < 100; i++) {
      assertThat(complete(recorded)).isEqualTo(Outcome.of(Verdict.BUSY));
    }
    assertThat(complete(exchange("other", token)).keys()).isNotNull();
  }

  @Test
  void aFloodWithAStolenTokenIsLimitedAndDelaysNoRenewal() {
    Credential key = keyOf(zoneKeys, "old");
    zoneKeys = new KeyRing(List.of(zoneKeys.inUse(), KeyRing.Key.random(2)));
    List<Outcome> outcomes = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      outcomes.add(complete(exchange("made-up-" + i, token)));
    }
    assertThat(outcomes)
        .filteredOn(outcome -> outcome.keys() != null)
        .hasSize(GrantLimit.SOURCES_PER_PERIOD);
    assertThat(complete(exchange("old", key)).keys()).isNotNull();
  }

  @Override
  public @Nullable SourceStatus statusOf(String source) {
    return linked
        ? new SourceStatus(
            nowUs, active, enrolled.contains(source), reporting.contains(source), enrolledSalt)
        : null;
  }

  @Override
  public List<String> enrolledWith(TokenNumber number) {
    return enrolledWithTokens;
  }

  @Override
  public Optional<String> refusedLabel(Map<String, String> labels) {
    return labels.keySet().stream().findFirst();
  }

  @Override
  public long monotonicUs() {
    return nowUs;
  }

  @Override
  public long wallUs() {
    throw new AssertionError("a relay's wall clock may be wrong");
  }

  private void assertRefused(String id, Credential credential, Verdict verdict) {
    nowUs += GrantLimit.PERIOD_US;
    assertThat(complete(exchange(id, credential))).isEqualTo(Outcome.of(verdict));
  }

  private Outcome ask(String id, Credential credential) {
    Outcome outcome = complete(exchange(id, credential));
    nowUs += GrantLimit.PERIOD_US;
    return outcome;
  }

  private Outcome complete(JoinExchange exchange) {
    deliver(exchange.request());
    return exchange.read(lastReply());
  }

  private void deliver(byte[] request) {
    try {
      server.receive(SENDER, ByteBuffer.wrap(request));
    } catch (MalformedMessageException e) {
      assertThat(e).hasMessageContaining("wrong key");
    }
  }

  private ByteBuffer lastReply() {
    return ByteBuffer.wrap(replies.get(replies.size() - 1));
  }

  /** Each with one bit changed, or cut short. */
  private static List<byte[]> damaged(byte[] packet) {
    List<byte[]> damaged = new ArrayList<>();
    for (int bit = 0; bit < 8 * packet.length; bit++) {
      byte[] changed = packet.clone();
      changed[bit / 8] ^= (byte) (1 << (bit % 8));
      damaged.add(changed);
    }
    for (int length = 0; length < packet.length; length++) {
      damaged.add(Arrays.copyOf(packet, length));
    }
    return damaged;
  }

  private static JoinExchange exchange(String id, Credential credential) {
    return new JoinExchange(id, new TreeMap<>(), credential, Purpose.GET_KEYS);
  }

  private static Credential keyOf(KeyRing zone, String id) {
    return Credential.of(zone.forSource(id)).get(0);
  }

  private static Credential token(KeyRing zone, @Nullable String id) {
    Instant expiresAt = Instant.ofEpochSecond(EXPIRY_US / 1_000_000);
    return Credential.of(JoinToken.parse(JoinToken.issue(zone, expiresAt, id).text()));
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
