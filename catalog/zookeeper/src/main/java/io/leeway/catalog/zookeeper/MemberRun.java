package io.leeway.catalog.zookeeper;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;

/**
 * One start of a member's process.
 *
 * @param id a random number, by which a member knows itself at an address that is spelt otherwise
 * @param members the list that it was started with
 */
record MemberRun(long id, List<InetSocketAddress> members) {
  /** A member of an earlier release does not tell. */
  static final MemberRun UNKNOWN = new MemberRun(0, List.of());

  static MemberRun of(MemberConfig config) {
    return new MemberRun(new SecureRandom().nextLong(), config.members());
  }

  void write(DataOutput out) throws IOException {
    out.writeLong(id);
    out.writeByte(members.size());
    for (InetSocketAddress member : members) {
      out.writeUTF(member.getHostString());
      out.writeShort(member.getPort());
    }
  }

  static MemberRun read(DataInput in) throws IOException {
    long id = in.readLong();
    List<InetSocketAddress> members = new ArrayList<>();
    for (int left = in.readUnsignedByte(); left > 0; left--) {
      members.add(InetSocketAddress.createUnresolved(in.readUTF(), in.readUnsignedShort()));
    }
    return new MemberRun(id, List.copyOf(members));
  }
}
