package io.leeway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.join.JoinToken;
import io.leeway.protocol.seal.KeyRing;
import io.leeway.protocol.seal.TokenNumber;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.leeway.security.authority.KeyFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.ParseResult;

@Timeout(30)
class SecurityCommandsTest {
  @TempDir Path dir;
  private final StringWriter output = new StringWriter();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "relay --zone z --listen 0.0.0.0:1 --coordinators 127.0.0.1:1",
        "catalog --id 1 --members 192.0.2.1:1 --data unused",
        "coordinator --id c --catalog 127.0.0.1:1 --listen 127.0.0.1:1 --http 0.0.0.0:2",
        "coordinator --id c --catalog 127.0.0.1:1 --listen 192.0.2.1:1 --http 127.0.0.1:2",
        "coordinator --id c --catalog x:1 --listen 127.0.0.1:1 --http 127.0.0.1:2 --relay-listen 0.0.0.0:3"
      })
  void withoutSecurityNoRoleListensBeyondLoopback(String command) {
    assertThat(run(command.split(" "))).isEqualTo(Exit.BAD_INPUT.code());
    assertThat(output.toString()).contains("--credentials", "--allow-insecure-network");
  }

  @Test
  void initWritesOptionsThatTheRolesAccept() throws IOException {
    KeyFolder folder = new KeyFolder(dir.resolve("an \"odd\" folder"));
    String hosts = "127.0.0.1,127.0.0.2,127.0.0.3";
    assertThat(run("init", folder.root().toString(), "--hosts", hosts, "--zones", "ams")).isZero();

    assertOpens(Role.CATALOG, folder.catalog().resolve("3.toml"));
    assertOpens(Role.COORDINATOR, folder.coordinator().resolve("3.toml"));
    assertOpens(Role.RELAY, folder.relay("ams").resolve("relay.toml"));
  }

  @Test
  void keysIssuesAndRotatesWhatInitBegan() throws IOException {
    KeyFolder folder = new KeyFolder(dir);
    assertThat(run("init", dir.toString())).isZero();

    for (String command :
        List.of("zone ams --label site=ams", "source ams s1", "token ops write", "rotate add")) {
      assertThat(run(("keys --dir " + dir + " " + command).split(" "))).as(command).isZero();
    }
    assertThat(KeyRing.parse(Files.readString(folder.sourceKey("ams", "s1"))).keys()).hasSize(2);
    assertThat(Credentials.open(folder.relay("ams"), Role.RELAY).identity().pins()).hasSize(1);
    assertThat(run("keys", "rotate", "drop", "--dir", dir.toString()))
        .isEqualTo(Exit.BAD_INPUT.code());
  }

  @Test
  void aJoinTokenIsForItsZoneAndCannotOutlastTheZonesKey() {
    assertThat(run("init", dir.toString(), "--zones", "ams")).isZero();
    assertThat(run("keys", "--dir", dir.toString(), "join", "ams")).isZero();
    assertThat(run("keys", "--dir", dir.toString(), "expiry")).isZero();
    assertThat(output.toString()).contains("leeway_join_").containsPattern("ams +zone key +20");

    assertThat(run("keys", "--dir", dir.toString(), "join", "ams", "--valid-for", "366d"))
        .isEqualTo(Exit.BAD_INPUT.code());
    assertThat(run("keys", "--dir", dir.toString(), "join", "lon")).isNotZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--listen 192.0.2.1:1 --http 127.0.0.1:2",
        "--listen 127.0.0.1:1 --http 0.0.0.0:2",
        "--listen 127.0.0.1:1 --http 127.0.0.1:2 --relay-listen 0.0.0.0:3"
      })
  void aCoordinatorOnANetworkAssumesNothingOfItsClock(String addresses) {
    String command = "coordinator --id c --catalog 127.0.0.1:1 --allow-insecure-network ";

    assertThat(run((command + addresses).split(" "))).isEqualTo(Exit.BAD_INPUT.code());
    assertThat(output.toString()).contains("clock_error = \"chrony\"");
  }

  @Test
  void initHasCoordinatorsOnANetworkReadChronyd() throws IOException {
    assertThat(run("init", dir.toString(), "--hosts", "a.example")).isZero();

    assertThat(Files.readAllLines(new KeyFolder(dir).coordinator().resolve("1.toml")))
        .contains("clock_error = \"chrony\"");
  }

  @Test
  void initPinsEachZonesPlaceAndWarnsOfOneWithNone() throws IOException {
    assertThat(run("init", dir.toString(), "--zones", "eu/")).isEqualTo(Exit.BAD_INPUT.code());
    assertThat(run("init", dir.toString(), "--zones", "eu/ams,lab")).isZero();

    assertThat(pinsOf("ams")).containsExactly("region=eu", "site=ams");
    assertThat(output.toString()).contains("zone lab has no pins");
  }

  @Test
  void aZoneLosesOnlyThePinsOfTheLabelsThatAreNamed() throws IOException {
    assertThat(run("init", dir.toString(), "--zones", "eu/ams")).isZero();

    assertThat(keys("zone ams")).isZero();
    assertThat(keys("zone ams --label pool=web")).isZero();
    assertThat(pinsOf("ams")).containsExactly("region=eu", "site=ams", "pool=web");

    assertThat(keys("zone ams --unpin poll")).isEqualTo(Exit.BAD_INPUT.code());
    assertThat(keys("zone ams --site a1,a2 --unpin pool")).isZero();
    assertThat(pinsOf("ams")).containsExactly("region=eu", "site=a1", "site=a2");
    assertThat(output.toString()).contains("site=ams is gone", "pool=web is gone");
  }

  @Test
  void aHostStaysInTheCertificatesUntilItIsRemoved() throws IOException {
    assertThat(run("init", dir.toString(), "--hosts", "a.example,b.example,c.example")).isZero();

    assertThat(keys("hosts d.example --remove a.example")).isZero();

    assertThat(Credentials.open(new KeyFolder(dir).catalog(), Role.CATALOG).identity().hosts())
        .containsExactly("b.example", "c.example", "d.example");
  }

  @Test
  void aJoinTokenIsRevokedByItsTextOrItsNumber() throws IOException {
    assertThat(run("init", dir.toString(), "--zones", "eu/ams,eu/fra")).isZero();
    assertThat(keys("join ams --max-servers 0")).isEqualTo(Exit.BAD_INPUT.code());
    assertThat(keys("join ams --max-servers 2")).isZero();
    String token =
        output
            .toString()
            .lines()
            .filter(line -> line.startsWith("leeway_"))
            .findAny()
            .orElseThrow();

    assertThat(keys("revoke-join fra " + token)).isEqualTo(Exit.BAD_INPUT.code());
    assertThat(keys("revoke-join ams " + token)).isZero();
    assertThat(keys("revoke-join ams " + token)).as("a second time").isZero();
    assertThat(keys("revoke-join ams 00beef")).isZero();
    assertThat(keys("revoke-join ams beef")).isEqualTo(Exit.BAD_INPUT.code());

    assertThat(KeyRing.parse(Files.readString(new KeyFolder(dir).zoneKey("ams"))).revokedTokens())
        .containsExactly(JoinToken.parse(token).claims().number(), TokenNumber.parse("00beef"));
  }

  @Test
  void aZoneStaysUntrustedUntilThatIsTakenBack() throws IOException {
    assertThat(run("init", dir.toString(), "--zones", "eu/ams")).isZero();

    assertThat(keys("zone ams --untrusted")).isZero();
    assertThat(keys("zone ams --site a1")).isZero();
    assertThat(pinsOf("ams")).contains("__untrusted__=");
    assertThat(keys("zone ams --untrusted=false")).isZero();
    assertThat(pinsOf("ams")).containsExactly("region=eu", "site=a1");
  }

  private int keys(String command) {
    return run(("keys --dir " + dir + " " + command).split(" "));
  }

  private List<String> pinsOf(String zone) throws IOException {
    return Credentials.open(new KeyFolder(dir).relay(zone), Role.RELAY).identity().pins().stream()
        .map(Object::toString)
        .toList();
  }

  private static void assertOpens(Role role, Path options) throws IOException {
    ParseResult parsed =
        Leeway.commandLine().parseArgs(role.toString(), "--config", options.toString());
    Path credentials = parsed.subcommand().commandSpec().findOption("--credentials").getValue();
    assertThat(Credentials.open(credentials, role).identity().role()).isEqualTo(role);
  }

  private int run(String... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return Leeway.commandLine().setOut(writer).setErr(writer).execute(arguments);
  }
}
