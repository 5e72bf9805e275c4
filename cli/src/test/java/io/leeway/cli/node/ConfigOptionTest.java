package io.leeway.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.cli.Leeway;
import io.leeway.protocol.time.ClockError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

class ConfigOptionTest {
  private static final String RELAY =
      """
      zone = "ams"
      listen = "127.0.0.1:7420"
      coordinators = ["a:1", "b:2"]
      """;

  @TempDir Path dir;

  @Test
  void aRelayDoesNotBelieveItsWallClockByDefault() throws IOException {
    RelayCommand relay =
        (RelayCommand) parse("relay", "--config", write(RELAY).toString()).userObject();

    assertThat(relay.clockError).isSameAs(ClockError.UNKNOWN);
  }

  @Test
  void aFileGivesOptionsAndTheCommandLineWins() throws IOException {
    Path file = write(RELAY + "clock_error = '2ms'\ncredentials = 'keys'\n");

    RelayCommand relay =
        (RelayCommand) parse("relay", "--zone", "fra", "--config", file.toString()).userObject();

    assertThat(relay.zone).isEqualTo("fra");
    assertThat(relay.coordinators).containsExactly("a:1", "b:2");
    assertThat(relay.clockError).isEqualTo(ClockError.declared(Duration.ofMillis(2)));
    assertThat(relay.security.folder).isEqualTo(dir.resolve("keys"));
  }

  @Test
  void anUnknownKeyIsRefusedWithTheKnownOnes() throws IOException {
    Path file = write(RELAY + "clock_eror = '2ms'\n");

    assertThatThrownBy(() -> parse("relay", "--config", file.toString()))
        .isInstanceOf(ParameterException.class)
        .hasMessageContainingAll(file.toString(), "clock_eror", "clock_error");
  }

  @ParameterizedTest
  @ValueSource(strings = {"clock_error = 'soon'", "id = {a = 1}", "id = ", "config = 'other'"})
  void aBadValueIsTheUsersMistake(String line) throws IOException {
    Path file = write(RELAY + line);

    assertThatThrownBy(() -> parse("relay", "--config", file.toString()))
        .isInstanceOf(ParameterException.class);
  }

  @Test
  void aRequiredOptionMustBeInOnePlaceOrTheOther() throws IOException {
    Path file = write("zone = 'ams'");

    assertThatThrownBy(() -> parse("relay", "--config", file.toString()))
        .hasMessageContaining("--listen");
  }

  @ParameterizedTest
  @ValueSource(strings = {"catalog", "coordinator", "relay"})
  void theShippedExampleDocumentsEveryKeyAndIsValid(String role) throws IOException {
    String example = Files.readString(Path.of("../packaging/config", role + ".toml"));
    String uncommented = example.replaceAll("(?m)^# (\\w+ = )", "$1");

    CommandSpec command = parse(role, "--config", write(uncommented).toString());

    assertThat(ConfigOption.optionsByKey(command).keySet())
        .allSatisfy(key -> assertThat(uncommented).contains("\n" + key + " = "));
  }

  private Path write(String text) throws IOException {
    return Files.writeString(dir.resolve("role.toml"), text);
  }

  private static CommandSpec parse(String... args) {
    return Leeway.commandLine().parseArgs(args).subcommand().commandSpec();
  }
}
