package io.leeway.catalog.zookeeper;

import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * The process that last answered one member at another's name. Names cannot be compared instead,
 * since a name may pass to a new host, and still lead to the old one in that host's own files.
 *
 * @param host its IP address
 */
record Sighting(String host, long runId) {
  static void writeAll(Map<Integer, Sighting> byMember, DataOutput out) throws IOException {
    out.writeByte(byMember.size());
    for (Map.Entry<Integer, Sighting> entry : byMember.entrySet()) {
      out.writeByte(entry.getKey());
      out.writeUTF(entry.getValue().host);
      out.writeLong(entry.getValue().runId);
    }
  }

  /** A member of an earlier release tells of none. */
  static Map<Integer, Sighting> readAll(DataInputStream in) throws IOException {
    Map<Integer, Sighting> byMember = new HashMap<>();
    for (int left = in.read(); left > 0; left--) {
      byMember.put(in.readUnsignedByte(), new Sighting(in.readUTF(), in.readLong()));
    }
    return Map.copyOf(byMember);
  }
}
