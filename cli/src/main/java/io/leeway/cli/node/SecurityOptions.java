package io.leeway.cli.node;

import io.leeway.cli.LoopbackRule;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a catalog member, a coordinator and a relay are told of security. */
@Command
final class SecurityOptions {
  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description =
          "The folder that 'leeway init' made for this role. Without it there is no security, and"
              + " only loopback addresses may be used.")
  @Nullable Path folder;

  @Mixin LoopbackRule loopback;

  /** Null if the process is to run without security, and may do so on these addresses. */
  @Nullable Credentials credentials(Role role, List<InetSocketAddress> listening)
      throws IOException {
    if (folder == null) {
      loopback.check(listening, "--credentials");
      return null;
    }
    return Credentials.open(folder, role);
  }
}
