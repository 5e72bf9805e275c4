package io.leeway.cli.node;

import io.leeway.catalog.zookeeper.CatalogMember;
import io.leeway.catalog.zookeeper.MemberConfig;
import io.leeway.cli.Exit;
import io.leeway.protocol.seal.WholeFiles;
import io.leeway.protocol.text.Notation;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "catalog",
    description = "Run one member of the catalog, which keeps the queries and the roster.",
    footer = {
      "",
      "A member cannot tell whether its disk is up to date, so after a start it votes only once it has"
          + " heard from all the others, or from a majority that is serving. If one is lost for good, start an empty one in its place,"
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
      converter = MemberAddress.class,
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

  // This lets a new cluster start; there is no figure for that gain. It is off by default because
  // members whose volumes are missing would found an empty catalog in place of the real one. Turn
  // it on for the first start only. See journal/catalog-old-disk.md.
  @Option(
      names = "--bootstrap",
      description = "Found a new catalog if every member's folder is empty.")
  boolean bootstrap;

  // This gains the same, and is safe to leave on. It is off by default because only the operator
  // knows a place off the data's volume. Turn it on in a service's config, as the package does. See
  // journal/bugs/bug-119-bootstrap.md.
  @Option(
      names = "--bootstrap-once",
      paramLabel = "FILE",
      description =
          "The same, but only until this member has been part of a catalog, which it records in"
              + " this file. Keep the file off the data's volume, so that a volume that is missing"
              + " at a boot does not found an empty catalog.")
  @Nullable Path foundedFile;

  @Mixin ConfigOption configFile;
  @Mixin SecurityOptions security;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Credentials credentials = security.credentials(Role.CATALOG, members);
    Optional<Path> unwritten = Optional.ofNullable(foundedFile).filter(Files::notExists);
    boolean mayFound = bootstrap || unwritten.isPresent();
    try (CatalogMember member =
        CatalogMember.start(new MemberConfig(id, members, dataDir, mayFound, credentials))) {
      if (unwritten.isPresent() && member.awaitCaughtUp()) {
        WholeFiles.createParents(unwritten.get());
        WholeFiles.writeDurably(
            unwritten.get(), "The catalog in " + dataDir + " has been founded.\n");
      }
      member.awaitStop();
    }
    return Exit.OK.code();
  }

  /** A name that cannot be found now is no mistake, since the member looks it up at every call. */
  static final class MemberAddress implements ITypeConverter<InetSocketAddress> {
    @Override
    public InetSocketAddress convert(String text) {
      try {
        InetSocketAddress named = Notation.address(text);
        return new InetSocketAddress(named.getHostString(), named.getPort());
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }
}
