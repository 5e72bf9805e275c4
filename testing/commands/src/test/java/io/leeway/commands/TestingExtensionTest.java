package io.leeway.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.cli.Leeway;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class TestingExtensionTest {
  private final CommandLine leeway = Leeway.commandLine();

  @Test
  void addsCommandsThatSayWhatTheyAreFor() {
    assertThat(leeway.getSubcommands()).containsKeys("up", "bench", "simulate", "replay", "rivals");
    List<CommandLine> commands = new ArrayList<>(leeway.getSubcommands().values());
    leeway
        .getSubcommands()
        .values()
        .forEach(command -> commands.addAll(command.getSubcommands().values()));
    assertThat(commands)
        .allSatisfy(
            command -> {
              assertThat(command.getCommandSpec().usageMessage().description()).isNotEmpty();
              assertThat(command.getUsageMessage()).contains("--help");
            });
  }
}
