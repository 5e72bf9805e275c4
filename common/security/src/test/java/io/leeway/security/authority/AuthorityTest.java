package io.leeway.security.authority;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.seal.KeyRing;
import io.leeway.security.Access;
import io.leeway.security.Credentials;
import io.leeway.security.Identity;
import io.leeway.security.Identity.Pin;
import io.leeway.security.Role;
import io.leeway.security.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthorityTest {
  @TempDir Path dir;

  @Test
  void aCertificateIsTrustedOnlyInItsRoleAndItsCluster() throws IOException {
    found("ours").issueRelay("ams", List.of());
    found("theirs");
    Credentials coordinator = coordinator("ours");
    Credentials relay = Credentials.open(folder("ours").relay("ams"), Role.RELAY);

    assertThat(trusts(coordinator, relay, Role.RELAY)).isTrue();
    assertThat(trusts(coordinator, relay, Role.COORDINATOR)).isFalse();
    assertThat(trusts(relay, coordinator, Role.COORDINATOR)).isTrue();
    assertThat(trusts(relay, coordinator("theirs"), Role.COORDINATOR)).isFalse();
    assertThatThrownBy(() -> coordinator.trustIn(Role.RELAY).checkServerTrusted(chain(relay), "EC"))
        .as("a relay never serves")
        .isInstanceOf(CertificateException.class);
    assertThatThrownBy(() -> Credentials.open(relay.folder(), Role.COORDINATOR))
        .hasMessageContaining("a relay of zone ams");
  }

  @Test
  void anyNameSurvivesItsCertificateAndStaysInsideTheFolder() throws IOException {
    Authority authority = found("ours");
    List<Pin> pins = List.of(new Pin("site", "a&b=c d"), new Pin("site", "é"));
    for (String zone : List.of("..", "../x?y#z", "a b+c")) {
      Path relay = authority.issueRelay(zone, pins);
      Path source = authority.issueSource(zone, "../../authority");

      assertThat(Credentials.open(relay, Role.RELAY).identity())
          .isEqualTo(Identity.relay(zone, pins));
      assertThat(relay.normalize().getParent()).hasFileName("relays");
      assertThat(source.resolve("../..").normalize()).hasFileName("sources");
      assertThat(folder("ours").zones()).contains(zone);
    }
  }

  @Test
  void aPinnedLabelMustHaveOneOfItsValues() {
    Identity relay =
        Identity.relay("z", List.of(Pin.parse("site=a"), Pin.parse("site=b"), Pin.parse("r=eu")));

    assertThat(relay.refusedLabel(Map.of("site", "b", "r", "eu", "pool", "any"))).isEmpty();
    assertThat(relay.refusedLabel(Map.of("site", "c", "r", "eu"))).isPresent();
    assertThat(relay.refusedLabel(Map.of("site", "a"))).isPresent();
  }

  @Test
  void neighbouringStepsOfARotationTrustEachOtherAndTheLastRefusesTheOldKeys() throws IOException {
    found("ours").issueRelay("ams", List.of(new Pin("site", "ams")));
    Path sourceKey = Authority.open(folder("ours")).issueSource("ams", "s1");
    Credentials original = copyOfRelay("original");
    KeyRing originalKeys = KeyRing.parse(Files.readString(sourceKey));

    Credentials before = original;
    for (Rotation step : Rotation.values()) {
      KeyRing keysBefore = KeyRing.parse(Files.readString(sourceKey));
      for (int repeat = 0; repeat < 2; repeat++) {
        Authority.open(folder("ours")).rotateCertificates(step);
        Authority.open(folder("ours")).rotateZone("ams", step);
      }
      Credentials after = copyOfRelay(step.name());
      KeyRing keysAfter = after.watchZoneKeys().get().forSource("s1");

      assertThat(trusts(before, after, Role.RELAY) && trusts(after, before, Role.RELAY)).isTrue();
      assertThat(after.identity()).isEqualTo(original.identity());
      assertThat(KeyRing.parse(Files.readString(sourceKey))).isEqualTo(keysAfter);
      assertThat(keysAfter.keys()).contains(keysBefore.keys().get(0));
      assertThat(keysBefore.keys()).contains(keysAfter.keys().get(0));
      before = after;
    }
    assertThat(trusts(coordinator("ours"), original, Role.RELAY)).isFalse();
    assertThat(KeyRing.parse(Files.readString(sourceKey)).keys())
        .doesNotContainAnyElementsOf(originalKeys.keys());
  }

  @Test
  void aStepOutOfTurnIsRefused() throws IOException {
    Authority authority = found("ours");
    authority.rotateCertificates(Rotation.ADD);
    assertThatThrownBy(() -> authority.rotateCertificates(Rotation.DROP))
        .hasMessageContaining("'switch'");
    authority.rotateCertificates(Rotation.SWITCH);
    assertThatThrownBy(() -> authority.rotateCertificates(Rotation.ADD))
        .hasMessageContaining("'drop'");
  }

  /** Otherwise "switch" and "drop" would both succeed, and leave a stolen key in use. */
  @Test
  void aRotationCannotSkipItsFirstStep() throws IOException {
    Authority authority = found("ours");
    authority.issueRelay("ams", List.of());

    assertThatThrownBy(() -> authority.rotateCertificates(Rotation.SWITCH))
        .hasMessageContaining("'add'");
    assertThatThrownBy(() -> authority.rotateZone("ams", Rotation.SWITCH))
        .hasMessageContaining("'add'");
  }

  @Test
  void aZoneThatIsMadeDuringARotationKeepsItsKeyAndHoldsUpNoOther() throws IOException {
    Authority authority = found("ours");
    authority.issueRelay("old", List.of());
    String oldKey = Files.readString(folder("ours").zoneKey("old"));
    authority.rotateEverything(Rotation.ADD);
    authority.issueRelay("new", List.of());
    String newKey = Files.readString(folder("ours").zoneKey("new"));

    authority.rotateEverything(Rotation.SWITCH);
    authority.rotateEverything(Rotation.DROP);

    assertThat(folder("ours").zoneKey("new")).hasContent(newKey);
    assertThat(folder("ours").zoneKey("old")).content().doesNotContain(oldKey.strip());
  }

  @Test
  void onlyTheHashOfATokenIsKept() throws IOException {
    Authority authority = found("ours");
    Tokens.Holder holder = new Tokens.Holder("grafana", Access.READ);
    String secret = authority.issueToken(holder);

    assertThat(authority.tokens().holderOf(secret)).contains(holder);
    assertThat(authority.tokens().text()).doesNotContain(secret);
    authority.revokeToken("grafana");
    assertThat(authority.tokens().holderOf(secret)).isEmpty();
    assertThatThrownBy(() -> authority.revokeToken("admin")).hasMessageContaining("last token");
  }

  @Test
  void noOtherUserCanReadAFileAndNoSecondInitOverwritesOne() throws IOException {
    found("ours").issueRelay("ams", List.of());

    try (Stream<Path> paths = Files.walk(dir)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .isEqualTo("rw-------");
      }
    }
    assertThatThrownBy(() -> found("ours")).hasMessageContaining("already");
  }

  @Test
  void aRefusedStepOfARotationChangesNothing() throws IOException {
    Authority authority = found("ours");
    authority.issueRelay("ams", List.of());
    authority.issueRelay("fra", List.of());
    authority.rotateZone("fra", Rotation.ADD);
    authority.rotateZone("fra", Rotation.SWITCH);
    String key = Files.readString(folder("ours").authorityKey());
    String ams = Files.readString(folder("ours").zoneKey("ams"));

    assertThatThrownBy(() -> authority.rotateEverything(Rotation.ADD))
        .hasMessageContaining("'drop'");

    assertThat(folder("ours").authorityKey()).hasContent(key);
    assertThat(folder("ours").zoneKey("ams")).hasContent(ams);
  }

  private KeyFolder folder(String name) {
    return new KeyFolder(dir.resolve(name));
  }

  private Authority found(String name) throws IOException {
    return Authority.initialise(folder(name), List.of("127.0.0.1", "leeway.example"));
  }

  private Credentials coordinator(String name) throws IOException {
    return Credentials.open(folder(name).coordinator(), Role.COORDINATOR);
  }

  /** As a machine would hold it that has not been given the next step. */
  private Credentials copyOfRelay(String name) throws IOException {
    Path copy = Files.createDirectory(dir.resolve(name));
    try (Stream<Path> files = Files.list(folder("ours").relay("ams"))) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    return Credentials.open(copy, Role.RELAY);
  }

  private static X509Certificate[] chain(Credentials holder) {
    return holder.keyManager().getCertificateChain("");
  }

  private static boolean trusts(Credentials judge, Credentials caller, Role role) {
    try {
      judge.trustIn(role).checkClientTrusted(chain(caller), "EC");
      return true;
    } catch (CertificateException e) {
      return false;
    }
  }
}
