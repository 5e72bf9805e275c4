package io.leeway.cli;

import io.leeway.cli.client.ApplyCommand;
import io.leeway.cli.client.AskCommand;
import io.leeway.cli.client.BackupCommand;
import io.leeway.cli.client.DrainCommand;
import io.leeway.cli.client.ExplainCommand;
import io.leeway.cli.client.HistoryCommand;
import io.leeway.cli.client.InventoryCommand;
import io.leeway.cli.client.MaintenanceCommand;
import io.leeway.cli.client.MetricCommand;
import io.leeway.cli.client.QueryCommand;
import io.leeway.cli.client.RestoreCommand;
import io.leeway.cli.client.SettingsCommand;
import io.leeway.cli.client.SourceCommand;
import io.leeway.cli.client.StatusCommand;
import io.leeway.cli.client.WatchCommand;
import io.leeway.cli.keys.InitCommand;
import io.leeway.cli.keys.KeysCommand;
import io.leeway.cli.node.AgentCommand;
import io.leeway.cli.node.CatalogCommand;
import io.leeway.cli.node.CoordinatorCommand;
import io.leeway.cli.node.RelayCommand;
import io.leeway.protocol.time.ClockError;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/**
 * The root of the command line.
 *
 * <p>Every subcommand inherits {@code --help}, and may have options of type {@link Duration} and
 * {@link InetSocketAddress}. To fail, it throws: {@link Failures} says what the user then sees.
 */
@Command(
    name = "leeway",
    description = "Standing queries over a large fleet, answered within a guaranteed bound.",
    synopsisSubcommandLabel = "COMMAND",
    versionProvider = Leeway.Version.class,
    exitCodeListHeading = "%nExit codes:%n")
public final class Leeway {
  private static final int HELP_COLUMNS = 100;

  /** The JVM puts this in place of each byte of an argument that it cannot decode. */
  private static final String UNDECODABLE = "\ufffd";

  private static final List<Extension> EXTENSIONS =
      ServiceLoader.load(Extension.class).stream().map(ServiceLoader.Provider::get).toList();

  /** False where only the agent's package is installed, which lacks the servers' libraries. */
  private static final boolean HAS_SERVERS =
      Leeway.class.getResource("/io/leeway/server/CoordinatorHost.class") != null;

  private static final List<Class<?>> SERVER_COMMANDS =
      HAS_SERVERS
          ? List.of(
              InitCommand.class, KeysCommand.class, CatalogCommand.class, CoordinatorCommand.class)
          : List.of();

  private static final List<Class<?>> BUILT_IN_COMMANDS =
      List.of(
          AgentCommand.class,
          RelayCommand.class,
          QueryCommand.class,
          WatchCommand.class,
          AskCommand.class,
          HistoryCommand.class,
          ExplainCommand.class,
          ApplyCommand.class,
          StatusCommand.class,
          MetricCommand.class,
          SourceCommand.class,
          MaintenanceCommand.class,
          InventoryCommand.class,
          SettingsCommand.class,
          DrainCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          CompletionCommand.class);

  private static final List<Class<?>> COMMANDS =
      Stream.concat(
              Stream.concat(SERVER_COMMANDS.stream(), BUILT_IN_COMMANDS.stream()),
              EXTENSIONS.stream().flatMap(extension -> extension.commands().stream()))
          .toList();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Show the version.")
  boolean version;

  private Leeway() {}

  public static void main(String[] args) {
    if (Stream.of(args).anyMatch(argument -> argument.contains(UNDECODABLE))) {
      System.err.println(
          "leeway: an argument is not UTF-8, or this system lacks the locale C.UTF-8");
      System.exit(Exit.BAD_INPUT.code());
    }
    System.exit(commandLineFor(args).execute(args));
  }

  /** The whole command line, ready to execute. */
  public static CommandLine commandLine() {
    return commandLine(COMMANDS);
  }

  /** As much of the command line as these arguments need. */
  public static CommandLine commandLineFor(String[] args) {
    return commandLine(commandsFor(args));
  }

  /** Describing every command to picocli would add a third of a second to each start. */
  private static List<Class<?>> commandsFor(String[] args) {
    for (Class<?> command : args.length == 0 ? List.<Class<?>>of() : COMMANDS) {
      if (command.getAnnotation(Command.class).name().equals(args[0])) {
        return command == CompletionCommand.class ? COMMANDS : List.of(command);
      }
    }
    return COMMANDS;
  }

  private static CommandLine commandLine(List<Class<?>> commands) {
    CommandLine line = new CommandLine(new Leeway());
    commands.forEach(line::addSubcommand);

    line.registerConverter(Duration.class, new DurationConverter())
        .registerConverter(ClockError.class, new ClockErrorConverter())
        .registerConverter(InetSocketAddress.class, new AddressConverter())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(HELP_COLUMNS)
        .setParameterExceptionHandler((mistake, args) -> Failures.explainUsage(mistake))
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> Failures.explain(failure, command.getErr()));
    line.getCommandSpec().usageMessage().exitCodeList(Exit.meanings());
    spaceOutHelp(line);
    return line;
  }

  private static void spaceOutHelp(CommandLine command) {
    command
        .getCommandSpec()
        .usageMessage()
        .descriptionHeading("%n")
        .parameterListHeading("%nArguments:%n")
        .optionListHeading("%nOptions:%n")
        .commandListHeading("%nCommands:%n");
    command.getSubcommands().values().forEach(Leeway::spaceOutHelp);
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Leeway.class.getPackage().getImplementationVersion();
      return new String[] {"leeway " + Objects.requireNonNullElse(version, "(not packaged)")};
    }
  }
}
