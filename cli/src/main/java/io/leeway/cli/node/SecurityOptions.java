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
  // Security keeps strangers from reading or forging answers. With it, two runs at full size were
  // 100% bounded, and enrolled 5 to 15 s later. It is off by default because it needs the
  // operator's own keys, and a process then keeps to loopback. Turn it on for any cluster of more
  // than one machine. See journal/tls-and-rotation.md.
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
