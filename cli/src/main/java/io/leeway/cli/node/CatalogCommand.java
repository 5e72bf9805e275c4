package io.leeway.cli.node;

import io.leeway.catalog.zookeeper.CatalogMember;
import io.leeway.catalog.zookeeper.MemberConfig;
import io.leeway.cli.Exit;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "catalog",
    description = "Run one member of the catalog, which keeps the queries and the roster.",
    footer = {
      "",
      "A member cannot tell whether its disk is up to date, so after a start it votes only once it has"
          + " heard from all the others. If one is lost for good, start an empty one in its place,"
          + " or create the file DIR/accept-loss while this member waits."
    })
public final class CatalogCommand implements Callable<Integer> {
  @Option(
      names = "--id",
      required = true,
      paramLabel = "N",
      description = "This member's place in --members, counting from 1.")
  int id;

  @Option(
      names = "--members",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "All 1, 3 or 5 members, in the same order everywhere. Coordinators use this port, and"
              + " the members use the next three among themselves.")
  List<InetSocketAddress> members;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "This member's own folder.")
  Path dataDir;

  @Option(
      names = "--bootstrap",
      description = "Found a new catalog if every member's folder is empty.")
  boolean bootstrap;

  @Mixin ConfigOption configFile;
  @Mixin SecurityOptions security;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Credentials credentials = security.credentials(Role.CATALOG, members);
    try (CatalogMember member =
        CatalogMember.start(new MemberConfig(id, members, dataDir, bootstrap, credentials))) {
      member.awaitStop();
    }
    return Exit.OK.code();
  }
}
