package io.leeway.catalog.zookeeper;

import io.leeway.security.Credentials;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a catalog member needs to know.
 *
 * @param id this member's place in the list, counting from 1
 * @param members where clients reach each member, in the same order on all of them. A member uses
 *     this port and the next three
 * @param dataDir this member's own folder
 * @param bootstrap whether it may help to found a new catalog if every member's folder is empty
 * @param credentials for TLS on all four ports, or null for none
 */
public record MemberConfig(
    int id,
    List<InetSocketAddress> members,
    Path dataDir,
    boolean bootstrap,
    @Nullable Credentials credentials) {
  /** How many consecutive ports a member uses. */
  public static final int PORTS = 4;

  public MemberConfig {
    members = List.copyOf(members);
    if (members.size() % 2 == 0) {
      throw new IllegalArgumentException("list 1, 3 or 5 catalog members, not " + members.size());
    }
    if (id < 1 || id > members.size()) {
      throw new IllegalArgumentException(
          "the id is a place in the list of members, from 1 to " + members.size() + ", not " + id);
    }
  }

  /** A member without TLS. */
  public MemberConfig(int id, List<InetSocketAddress> members, Path dataDir, boolean bootstrap) {
    this(id, members, dataDir, bootstrap, null);
  }

  /** What a {@link ZooKeeperLog} needs to reach this catalog. */
  public String connectString() {
    return members.stream().map(Addresses::format).collect(Collectors.joining(","));
  }

  InetSocketAddress clientAddress(int member) {
    return address(member, 0);
  }

  InetSocketAddress replicationAddress(int member) {
    return address(member, 1);
  }

  InetSocketAddress electionAddress(int member) {
    return address(member, 2);
  }

  InetSocketAddress statusAddress(int member) {
    return statusAddressOf(members.get(member - 1));
  }

  static InetSocketAddress statusAddressOf(InetSocketAddress first) {
    return address(first, 3);
  }

  private InetSocketAddress address(int member, int portOffset) {
    return address(members.get(member - 1), portOffset);
  }

  /** Looks the name up anew, as a member that is replaced may come back at another address. */
  private static InetSocketAddress address(InetSocketAddress first, int portOffset) {
    return new InetSocketAddress(first.getHostString(), first.getPort() + portOffset);
  }
}
