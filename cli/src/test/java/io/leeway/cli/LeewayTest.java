package io.leeway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class LeewayTest {
  @Test
  void everyCommandSaysWhatItIsFor() {
    assertThat(withSubcommands(Leeway.commandLine()))
        .allSatisfy(
            command -> {
              assertThat(command.getCommandSpec().usageMessage().description()).isNotEmpty();
              assertThat(command.getUsageMessage()).contains("--help");
            });
  }

  private static Stream<CommandLine> withSubcommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(LeewayTest::withSubcommands));
  }
}
