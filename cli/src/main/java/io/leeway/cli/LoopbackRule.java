package io.leeway.cli;

import java.net.InetSocketAddress;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Keeps a process that has no security off the network, unless its operator says otherwise. */
@Command
public final class LoopbackRule {
  // This saves handing out keys, and 60,000 sources enrolled 5 to 15 s sooner without security. It
  // is off by default because anyone on the network could forge answers. Turn it on only for a
  // trial, on a network whose every host you trust. See journal/tls-and-rotation.md.
  @Option(
      names = "--allow-insecure-network",
      description =
          "Listen beyond loopback without security. Anyone who can reach this process can then"
              + " forge answers.")
  boolean waived;

  /** Returns whether only this machine can reach an address. An unknown host may be another. */
  public static boolean isLoopback(InetSocketAddress address) {
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }

  /**
   * Throws if any address can be reached from another machine.
   *
   * @param remedy the option that turns security on
   */
  public void check(List<InetSocketAddress> listening, String remedy) {
    for (InetSocketAddress address : listening) {
      if (!waived && address.isUnresolved()) {
        throw new CommandFailure(
            Exit.FAILED,
            "cannot find the host '%s', so cannot tell that it is a loopback address"
                .formatted(address.getHostString()));
      }
      if (!waived && !isLoopback(address)) {
        throw new IllegalArgumentException(
            "%s is not a loopback address, and security is off. Give %s (see 'leeway init'), or --allow-insecure-network"
                .formatted(address.getHostString(), remedy));
      }
    }
  }
}
