package io.leeway.cli;

import io.leeway.client.LeewayException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Turns whatever a command throws into a message and an exit code.
 *
 * <p>An {@link IllegalArgumentException} is the user's mistake and an {@link IOException} is a
 * problem of the machine, so both are shown by their message alone. Only a bug is shown with a
 * stack trace.
 */
final class Failures {
  private Failures() {}

  static int explainUsage(ParameterException mistake) {
    CommandLine command = mistake.getCommandLine();
    PrintWriter err = command.getErr();
    err.println("leeway: " + mistake.getMessage());
    if (mistake.getCause() instanceof AddressConverter.HostNotFoundException) {
      return Exit.FAILED.code();
    }
    UnmatchedArgumentException.printSuggestions(mistake, err);
    if (!command.getSubcommands().isEmpty() && !(mistake instanceof UnmatchedArgumentException)) {
      command.usage(err);
    } else {
      err.printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    }
    return Exit.BAD_INPUT.code();
  }

  static int explain(Exception thrown, PrintWriter err) {
    CommandFailure failure = interpret(thrown);
    err.println("leeway: " + failure.getMessage());
    if (failure.exit() == Exit.BUG) {
      thrown.printStackTrace(err);
    }
    err.flush();
    return failure.exit().code();
  }

  private static CommandFailure interpret(Throwable thrown) {
    Throwable cause = thrown.getCause();
    String message = Objects.requireNonNullElse(thrown.getMessage(), thrown.toString());
    if (thrown instanceof CommandFailure failure) {
      return failure;
    }
    if (cause != null
        && (thrown instanceof CompletionException || thrown instanceof ExecutionException)) {
      return interpret(cause);
    }
    if (thrown instanceof UncheckedIOException && message.equals(String.valueOf(cause))) {
      return interpret(Objects.requireNonNull(cause));
    }
    if (thrown instanceof LeewayException refusal) {
      return refusal.code().equals("uncertain")
          ? new CommandFailure(Exit.UNAVAILABLE, message)
          : interpretRefusal(refusal.kind(), message);
    }
    if (thrown instanceof IllegalArgumentException) {
      return new CommandFailure(Exit.BAD_INPUT, message);
    }
    if (thrown instanceof NoSuchFileException) {
      return new CommandFailure(Exit.BAD_INPUT, "no such file: " + message);
    }
    if (thrown instanceof AccessDeniedException) {
      return new CommandFailure(Exit.FAILED, "permission denied: " + message);
    }
    if (thrown instanceof BindException) {
      return new CommandFailure(
          Exit.FAILED, message + "\nStop whatever holds that port, or choose another address.");
    }
    if (thrown instanceof IOException || thrown instanceof UncheckedIOException) {
      return new CommandFailure(Exit.FAILED, message);
    }
    return new CommandFailure(Exit.BUG, "this is a bug; please report it");
  }

  private static CommandFailure interpretRefusal(LeewayException.Kind kind, String message) {
    return switch (kind) {
      case BAD_REQUEST -> new CommandFailure(Exit.BAD_INPUT, message);
      case DENIED ->
          new CommandFailure(
              Exit.DENIED, message + "\nGive a token with --token-file, or in LEEWAY_TOKEN.");
      case NOT_FOUND -> new CommandFailure(Exit.NOT_FOUND, message);
      case CONFLICT -> new CommandFailure(Exit.CONFLICT, message);
      case UNAVAILABLE ->
          new CommandFailure(
              Exit.UNAVAILABLE,
              message
                  + "\nIf these are the wrong addresses, give --server or set LEEWAY_SERVER. To start a local cluster, run 'leeway up'.");
    };
  }
}
