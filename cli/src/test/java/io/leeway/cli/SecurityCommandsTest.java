package io.leeway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.seal.KeyRing;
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
