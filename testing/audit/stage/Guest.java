import io.leeway.agent.SourceConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;

/** The arguments that every guest has: its id, its key's file, the relays' port, and two relays. */
final class Guest {
  private Guest() {}

  static SourceConfig.Builder config(String[] args) throws IOException {
    return config(args, args[0], Path.of(args[1]));
  }

  /** The same labels and relays, for another id. */
  static SourceConfig.Builder config(String[] args, String id, Path keyFile) throws IOException {
    int port = Integer.parseInt(args[2]);
    return SourceConfig.builder(id)
        .label("site", args[0].substring(0, 2))
        .label("rack", args[0].substring(3))
        .keyFile(keyFile)
        .relay(new InetSocketAddress(args[3], port))
        .relay(new InetSocketAddress(args[4], port));
  }
}
