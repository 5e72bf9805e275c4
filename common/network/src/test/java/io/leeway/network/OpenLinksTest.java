package io.leeway.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.RelayHello;
import io.leeway.link.RosterRequests;
import io.leeway.model.roster.Member;
import io.leeway.security.Credentials;
import io.leeway.security.Identity.Pin;
import io.leeway.security.Role;
import io.leeway.security.authority.Authority;
import io.leeway.security.authority.KeyFolder;
import io.leeway.security.authority.Rotation;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** New certificates, and the end of old ones, apply to the links that are already open. */
@Timeout(30)
class OpenLinksTest {
  private static final String ZONE = "a";

  private final EventLoops loops = new EventLoops("test", 2);
  private final BlockingQueue<Frame> received = new LinkedBlockingQueue<>();
  private final BlockingQueue<Link> closed = new LinkedBlockingQueue<>();
  @TempDir Path dir;
  private KeyFolder keys;
  private Authority authority;
  private String address;

  @BeforeEach
  void startACoordinatorsPort() throws IOException {
    keys = new KeyFolder(dir.resolve("keys"));
    authority = Authority.initialise(keys, List.of("127.0.0.1"));
    authority.issueRelay(ZONE, List.of(new Pin("site", "old")));
    MachineRunner runner = loops.newRunner();
    TcpLinks links = linksOf(runner, Credentials.open(keys.coordinator(), Role.COORDINATOR));
    address = "127.0.0.1:" + links.listen(new InetSocketAddress("127.0.0.1", 0));
    runner.execute(() -> links.start(listener(received::add, link -> {})));
  }

  @AfterEach
  void stop() {
    loops.close();
  }

  @Test
  void newPinsAdmitAndRefuse() throws Exception {
    Relay relay = new Relay(keys.relay(ZONE));
    assertThat(relay.admittedOf("old", "new")).containsExactly("old");

    authority.issueRelay(ZONE, List.of(new Pin("site", "new")));

    while (!relay.admittedOf("old", "new").equals(List.of("new"))) {
      Thread.sleep(100);
    }
    assertThat(closed).isEmpty();
  }

  @Test
  void aRotationEndsAThiefsLinkAndNotTheRealRelays() throws Exception {
    Path stolen = Files.createDirectory(dir.resolve("stolen"));
    for (String file : List.of(Credentials.IDENTITY_FILE, Credentials.AUTHORITY_FILE)) {
      Files.copy(keys.relay(ZONE).resolve(file), stolen.resolve(file));
    }
    Relay thief = new Relay(stolen);
    Relay real = new Relay(keys.relay(ZONE));
    authority.rotateCertificates(Rotation.ADD);
    // The authority's certificate is no secret.
    Files.write(
        stolen.resolve(Credentials.AUTHORITY_FILE),
        Files.readAllBytes(keys.relay(ZONE).resolve(Credentials.AUTHORITY_FILE)));
    authority.rotateCertificates(Rotation.SWITCH);
    // New pins show when the coordinator has had the real relay's new certificate.
    authority.issueRelay(ZONE, List.of(new Pin("site", "new")));
    for (int tries = 0; tries < 100 && real.admittedOf("new").isEmpty(); tries++) {
      Thread.sleep(100);
    }

    authority.rotateCertificates(Rotation.DROP);

    assertThat(closed.poll(15, SECONDS)).isSameAs(thief.link);
    assertThat(closed.poll(500, MILLISECONDS)).isNull();
    assertThat(real.admittedOf("new")).containsExactly("new");
  }

  private TcpLinks linksOf(MachineRunner runner, Credentials credentials) {
    return new TcpLinks(Frame.relayCodec(), loops, runner, new Counts(), credentials);
  }

  private static Link.Listener listener(Consumer<Frame> onFrame, Consumer<Link> onClosed) {
    return new Link.Listener() {
      @Override
      public void onFrame(Link link, Frame frame) {
        onFrame.accept(frame);
      }

      @Override
      public void onClosed(Link link) {
        onClosed.accept(link);
      }
    };
  }

  private final class Relay {
    final MachineRunner runner = loops.newRunner();
    final Link link;

    Relay(Path folder) throws Exception {
      TcpLinks links = linksOf(runner, Credentials.open(folder, Role.RELAY));
      link =
          runner.call(
              () -> {
                links.start(listener(frame -> {}, closed::add));
                Link dialled = links.dial(address);
                dialled.send(new RelayHello(ZONE, "r", 0, 0));
                return dialled;
              });
      assertThat(received.take()).isInstanceOf(RelayHello.class);
    }

    /** Applies for a server of each site, and returns the sites that get past the link. */
    List<String> admittedOf(String... sites) throws InterruptedException {
      List<Member> joining =
          Stream.of(sites)
              .map(site -> new Member(site, new TreeMap<>(Map.of("site", site))))
              .toList();
      runner.execute(() -> link.send(new RosterRequests(joining, List.of())));
      return ((RosterRequests) received.take()).joining().stream().map(Member::id).toList();
    }
  }
}
