package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.leeway.security.CertifiedKey;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.leeway.security.authority.Authority;
import io.leeway.security.authority.KeyFolder;
import io.leeway.security.authority.ProcessKey;
import io.leeway.security.authority.Rotation;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.security.auth.x500.X500Principal;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One test at a time, since the members in a process share their credentials. */
@Execution(ExecutionMode.SAME_THREAD)
class MemberTlsTest {
  private static final int READ_TIMEOUT_MS = 1_500;
  private static final long REREAD_MS = 2_000;

  /** Three members have reviewed their connections so long after their files have changed. */
  private static final long LAST_TURN_S = 18;

  @TempDir Path dir;
  private final List<CatalogMember> members = new ArrayList<>();

  @AfterEach
  void stop() {
    members.forEach(CatalogMember::close);
  }

  @Test
  void onlyMembersAndCoordinatorsGetInAndARotationNeedsNoRestart() throws Exception {
    KeyFolder keys = new KeyFolder(dir.resolve("keys"));
    Authority authority = Authority.initialise(keys, List.of("127.0.0.1"));
    Credentials member = Credentials.open(keys.catalog(), Role.CATALOG);
    Credentials coordinator = Credentials.open(keys.coordinator(), Role.COORDINATOR);
    Credentials relay = Credentials.open(authority.issueRelay("ams", List.of()), Role.RELAY);
    List<InetSocketAddress> addresses = Ports.forMembers(3);
    List<MemberConfig> configs = new ArrayList<>();
    for (int id = 1; id <= 3; id++) {
      configs.add(new MemberConfig(id, addresses, dir.resolve("member" + id), true, member));
      members.add(CatalogMember.start(configs.get(id - 1)));
    }
    MemberConfig config = configs.get(0);

    try (Client client = new Client(config.connectString(), coordinator);
        Client plain = new Client(config.connectString());
        Client impostor = new Client(config.connectString(), relay)) {
      client.write("before");
      assertThat(impostor.tryWrite("forged", Duration.ofSeconds(1))).isFalse();
      assertThat(plain.delivered()).isEmpty();
    }
    assertThat(isKeptOn(coordinator, config.clientAddress(1))).isTrue();
    assertThat(isKeptOn(member, config.statusAddress(1))).isTrue();
    KeyPair own = KeyPairGenerator.getInstance("EC").generateKeyPair();
    InetSocketAddress port = config.electionAddress(1);
    try (SSLSocket unendorsed =
        connect(member, seen -> endorse(own, own.getPrivate()), true, port)) {
      assertThat(isKeptAfterGreeting(unendorsed)).isFalse();
    }
    try (SSLSocket ofRelay = connect(relay, ProcessKey::endorsedBy, true, port)) {
      assertThat(isKeptAfterGreeting(ofRelay)).isFalse();
    }
    for (int id = 1; id <= 3; id++) {
      assertThat(isKeptOn(relay, config.clientAddress(id))).isFalse();
      assertThat(isKeptOn(relay, config.replicationAddress(id))).isFalse();
      assertThat(isKeptOn(coordinator, config.electionAddress(id))).isFalse();
      assertThat(isKeptOn(relay, config.statusAddress(id))).isFalse();
    }

    for (Rotation step : Rotation.values()) {
      authority.rotateCertificates(step);
    }
    Thread.sleep(REREAD_MS);
    members.get(2).close();
    members.set(2, CatalogMember.start(configs.get(2)));
    try (Client client = new Client(Addresses.format(addresses.get(2)), coordinator)) {
      client.write("after");
      assertThat(client.read()).containsOnly("before", "after");
    }
  }

  @Test
  void strangersWithSlowHandshakesKeepNoMemberFromRejoining() throws Exception {
    KeyFolder keys = new KeyFolder(dir.resolve("keys"));
    Authority.initialise(keys, List.of("127.0.0.1"));
    Credentials member = Credentials.open(keys.catalog(), Role.CATALOG);
    Credentials coordinator = Credentials.open(keys.coordinator(), Role.COORDINATOR);
    List<InetSocketAddress> addresses = Ports.forMembers(3);
    List<MemberConfig> configs = new ArrayList<>();
    for (int id = 1; id <= 3; id++) {
      configs.add(new MemberConfig(id, addresses, dir.resolve("member" + id), true, member));
      members.add(CatalogMember.start(configs.get(id - 1)));
    }
    for (InetSocketAddress address : addresses) {
      try (Client client = new Client(Addresses.format(address), coordinator)) {
        client.write("before");
      }
    }

    try (SlowCallers strangers = new SlowCallers();
        Client client = new Client(Addresses.format(addresses.get(2)), coordinator)) {
      for (int id = 1; id <= 2; id++) {
        strangers.call(configs.get(0).statusAddress(id), 40);
        strangers.call(configs.get(0).electionAddress(id), 40);
      }
      members.get(2).close();
      members.set(2, CatalogMember.start(configs.get(2)));

      assertThat(client.read()).contains("before");
    }
  }

  @Test
  void aRotationEndsAThiefsOpenConnection() throws Exception {
    KeyFolder keys = new KeyFolder(dir.resolve("keys"));
    Authority authority = Authority.initialise(keys, List.of("127.0.0.1"));
    Path stolen = Files.createDirectory(dir.resolve("stolen"));
    for (String file : List.of(Credentials.IDENTITY_FILE, Credentials.AUTHORITY_FILE)) {
      Files.copy(keys.coordinator().resolve(file), stolen.resolve(file));
    }
    Credentials member = Credentials.open(keys.catalog(), Role.CATALOG);
    MemberConfig config =
        new MemberConfig(1, Ports.forMembers(1), dir.resolve("member"), true, member);
    members.add(CatalogMember.start(config));

    try (Client thief =
        new Client(config.connectString(), Credentials.open(stolen, Role.COORDINATOR))) {
      thief.write("before");
      for (Rotation step : Rotation.values()) {
        authority.rotateCertificates(step);
      }
      Thread.sleep(2 * REREAD_MS);

      assertThat(thief.tryWrite("after", Duration.ofSeconds(20))).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRotationEndsAThiefsConnectionToAMembersPortAndTheCatalogGoesOn(boolean hasProcessKey)
      throws Exception {
    KeyFolder keys = new KeyFolder(dir.resolve("keys"));
    Authority authority = Authority.initialise(keys, List.of("127.0.0.1"));
    Credentials member = Credentials.open(keys.catalog(), Role.CATALOG);
    List<InetSocketAddress> addresses = Ports.forMembers(3);
    MemberConfig config = new MemberConfig(1, addresses, dir.resolve("member1"), true, member);
    for (int id = 1; id <= 3; id++) {
      members.add(
          CatalogMember.start(
              new MemberConfig(id, addresses, dir.resolve("member" + id), true, member)));
    }
    InetSocketAddress port = config.electionAddress(1);

    try (Client honest =
        new Client(
            config.connectString(), Credentials.open(keys.coordinator(), Role.COORDINATOR))) {
      honest.write("before");
      KeyPair own = KeyPairGenerator.getInstance("EC").generateKeyPair();
      try (SSLSocket thief =
          connect(member, stolen -> endorse(own, stolen.key()), hasProcessKey, port)) {
        // It greets under a number that no member has, so no real connection replaces its own.
        new DataOutputStream(thief.getOutputStream()).writeLong(99);
        assertThat(thief.getApplicationProtocol())
            .isEqualTo(hasProcessKey ? Credentials.PROCESS_KEYS : "");
        assertThat(isKept(thief)).isTrue();
        for (Rotation step : Rotation.values()) {
          authority.rotateCertificates(step);
        }

        thief.setSoTimeout((int) Client.PATIENCE.toMillis());
        assertThat(catchThrowable(() -> thief.getInputStream().readAllBytes()))
            .satisfiesAnyOf(
                closed -> assertThat(closed).isNull(),
                reset -> assertThat(reset).isNotInstanceOf(SocketTimeoutException.class));
      }
      honest.write("after");
      assertThat(honest.read()).containsOnly("before", "after");
    }
  }

  @Test
  void aMemberStillCountsAsServingAfterItsSessionWasRenewed() throws Exception {
    KeyFolder keys = new KeyFolder(dir.resolve("keys"));
    Authority authority = Authority.initialise(keys, List.of("127.0.0.1"));
    Credentials member = Credentials.open(keys.catalog(), Role.CATALOG);
    MemberConfig config =
        new MemberConfig(1, Ports.forMembers(1), dir.resolve("member"), true, member);
    members.add(CatalogMember.start(config));

    try (Client client =
        new Client(
            config.connectString(), Credentials.open(keys.coordinator(), Role.COORDINATOR))) {
      client.write("before");
      authority.rotateCertificates(Rotation.ADD);
      client.awaitSessions(2);
      client.write("after");

      long deadlineNs = System.nanoTime() + Client.PATIENCE.toNanos();
      while (!client.log().checkMembers().join().get(0).serving()) {
        assertThat(System.nanoTime()).as("time to find the member serving").isLessThan(deadlineNs);
        Thread.sleep(100);
      }
    }
  }

  /** A certificate of another cluster fails a handshake as an expired one does. */
  @Test
  void aSessionThatCannotBeReplacedLastsUntilItsAuthorityIsDropped() throws Exception {
    KeyFolder keys = new KeyFolder(dir.resolve("keys"));
    KeyFolder others = new KeyFolder(dir.resolve("others"));
    Authority.initialise(keys, List.of("127.0.0.1"));
    Authority.initialise(others, List.of("127.0.0.1"));
    Credentials member = Credentials.open(keys.catalog(), Role.CATALOG);
    Credentials coordinator = Credentials.open(keys.coordinator(), Role.COORDINATOR);
    MemberConfig config =
        new MemberConfig(1, Ports.forMembers(1), dir.resolve("member"), true, member);
    members.add(CatalogMember.start(config));

    try (Client client = new Client(config.connectString(), coordinator)) {
      client.write("before");
      replace(Credentials.IDENTITY_FILE, coordinator, others.coordinator());
      client.write("after");

      replace(Credentials.AUTHORITY_FILE, coordinator, others.coordinator());
      long deadlineNs = System.nanoTime() + Client.PATIENCE.toNanos();
      while (client.log().checkMembers().join().get(0).serving()) {
        assertThat(System.nanoTime()).as("time to end the session").isLessThan(deadlineNs);
        Thread.sleep(100);
      }
    }
  }

  /** Returns once the holder has read the file, and has had time to act on it. */
  private static void replace(String file, Credentials holder, Path from) throws Exception {
    Object edition = holder.edition();
    Files.move(from.resolve(file), holder.folder().resolve(file), StandardCopyOption.ATOMIC_MOVE);
    while (holder.edition().equals(edition)) {
      Thread.sleep(50);
    }
    Thread.sleep(4 * OpenConnections.REVIEW_MS);
  }

  @Test
  void aRotationBreaksNoConnectionToAMember() throws Exception {
    KeyFolder keys = new KeyFolder(dir.resolve("keys"));
    Authority authority = Authority.initialise(keys, List.of("127.0.0.1"));
    Credentials member = Credentials.open(keys.catalog(), Role.CATALOG);
    Credentials coordinator = Credentials.open(keys.coordinator(), Role.COORDINATOR);
    List<InetSocketAddress> addresses = Ports.forMembers(3);
    for (int id = 1; id <= 3; id++) {
      members.add(
          CatalogMember.start(
              new MemberConfig(id, addresses, dir.resolve("member" + id), true, member)));
    }
    CountDownLatch broken = new CountDownLatch(1);
    List<ZooKeeper> sessions = new ArrayList<>();
    try {
      for (InetSocketAddress address : addresses) {
        try (Client client = new Client(Addresses.format(address), coordinator)) {
          client.write("before");
        }
        sessions.add(openSession(address, coordinator, broken));
      }

      authority.rotateCertificates(Rotation.ADD);
      authority.rotateCertificates(Rotation.SWITCH);

      assertThat(broken.await(Client.PATIENCE.toSeconds(), TimeUnit.SECONDS)).isFalse();

      // A coordinator has renewed its sessions by now. They last only if the members' connections
      // do.
      CountDownLatch brokenByDrop = new CountDownLatch(1);
      for (InetSocketAddress address : addresses) {
        sessions.add(openSession(address, coordinator, brokenByDrop));
      }
      authority.rotateCertificates(Rotation.DROP);

      assertThat(brokenByDrop.await(LAST_TURN_S, TimeUnit.SECONDS)).isFalse();
    } finally {
      for (ZooKeeper session : sessions) {
        session.close();
      }
    }
  }

  private static ZooKeeper openSession(
      InetSocketAddress address, Credentials coordinator, CountDownLatch broken) throws Exception {
    Watcher watcher =
        event -> {
          if (event.getState() == Watcher.Event.KeeperState.Disconnected) {
            broken.countDown();
          }
        };
    ZKClientConfig settings = new ClientSettings(coordinator).forSession();
    ZooKeeper session = new ZooKeeper(Addresses.format(address), 10_000, watcher, settings);
    session.exists("/", false);
    return session;
  }

  private static CertifiedKey endorse(KeyPair pair, PrivateKey endorser) {
    X500Principal name = new X500Principal("CN=thief");
    Date now = Date.from(Instant.now());
    try {
      X509CertificateHolder signed =
          new JcaX509v3CertificateBuilder(name, BigInteger.ONE, now, now, name, pair.getPublic())
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(endorser));
      return new CertifiedKey(
          pair.getPrivate(), new JcaX509CertificateConverter().getCertificate(signed));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static SSLSocket connect(
      Credentials caller,
      UnaryOperator<CertifiedKey> processKey,
      boolean offersIt,
      InetSocketAddress port)
      throws IOException {
    SSLContext tls = caller.contextFor(processKey, (socket, chain) -> {}, Role.CATALOG);
    SSLSocket socket =
        (SSLSocket) tls.getSocketFactory().createSocket(port.getAddress(), port.getPort());
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(
        offersIt ? new String[] {Credentials.PROCESS_KEYS} : new String[0]);
    socket.setSSLParameters(parameters);
    return socket;
  }

  private static boolean isKeptOn(Credentials caller, InetSocketAddress port) {
    try (SSLSocket socket = connect(caller, UnaryOperator.identity(), false, port)) {
      return isKept(socket);
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean isKeptAfterGreeting(SSLSocket socket) {
    try {
      new DataOutputStream(socket.getOutputStream()).writeLong(99);
      return isKept(socket);
    } catch (IOException e) {
      return false;
    }
  }

  /** In TLS 1.3 a caller learns that it was refused only when it reads. */
  private static boolean isKept(SSLSocket socket) {
    try {
      socket.startHandshake();
      socket.setSoTimeout(READ_TIMEOUT_MS);
      return socket.getInputStream().read() >= 0;
    } catch (SocketTimeoutException e) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
