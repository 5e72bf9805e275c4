package io.leeway.protocol.datagram;

import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * One part of an agent's encoded {@link Profile}. The relay answers each with a {@link
 * ProfileRequest}.
 *
 * @param serial rises with each profile of one run, so that a late part cannot bring back an old
 *     one
 * @param key the whole profile's, which a relay may already have from another agent
 */
public record ProfilePart(
    String source, long incarnation, long serial, long key, int index, int parts, Bytes bytes)
    implements Datagram {
  public static final int PART_BYTES = 1_000;

  /** Returns how many parts an encoded profile has. */
  public static int countFor(int bytes) {
    return (bytes + PART_BYTES - 1) / PART_BYTES;
  }

  @Override
  public void write(WireWriter out) {
    out.text(source).fixed64(incarnation).unsigned(serial).fixed64(key);
    bytes.write(out.unsigned(index).unsigned(parts));
  }

  static ProfilePart read(WireReader in) {
    ProfilePart part =
        new ProfilePart(
            in.text(),
            in.fixed64(),
            in.unsigned(),
            in.fixed64(),
            in.index(),
            in.index(),
            Bytes.read(in));
    WireReader.require(
        part.index < part.parts
            && part.parts <= countFor(Profile.MAX_BYTES)
            && part.bytes.length() <= PART_BYTES,
        "no such part of a profile");
    return part;
  }
}
