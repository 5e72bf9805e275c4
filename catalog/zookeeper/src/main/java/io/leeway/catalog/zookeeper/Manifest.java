package io.leeway.catalog.zookeeper;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.leeway.catalog.state.Fingerprints;

/**
 * Names a snapshot, and says which history it ends. It is stored as its fields with "_" between
 * them, or as nothing before the first snapshot. Version 13 stored only the first three.
 *
 * @param zxid that of the entry at the index, as are the time and the fingerprint
 * @param outline the text of an {@link Outline} that reaches the index
 */
record Manifest(
    long index,
    String author,
    int chunks,
    long zxid,
    long madeAtMs,
    long fingerprint,
    String outline) {
  private static final int FIELDS = 7;

  static Manifest decode(byte[] data) {
    String[] fields = (data.length == 0 ? "0__0" : new String(data, US_ASCII)).split("_", FIELDS);
    boolean isOld = fields.length < FIELDS;
    return new Manifest(
        Long.parseLong(fields[0]),
        fields[1],
        Integer.parseInt(fields[2]),
        isOld ? 0 : Long.parseLong(fields[3]),
        isOld ? 0 : Long.parseLong(fields[4]),
        isOld ? Fingerprints.UNKNOWN : Long.parseLong(fields[5]),
        isOld ? "" : fields[6]);
  }

  byte[] encode() {
    return "%s_%s_%s_%s_%s_%s_%s"
        .formatted(index, author, chunks, zxid, madeAtMs, fingerprint, outline)
        .getBytes(US_ASCII);
  }

  String chunkPath(int chunk) {
    return Nodes.SNAPSHOT + "/" + index + "_" + author + "_" + chunk;
  }

  /** Whether the chunk belongs to a snapshot that can no longer come into force. */
  boolean replaces(String chunkName) {
    String[] fields = chunkName.split("_");
    return Long.parseLong(fields[0]) <= index && !fields[1].equals(author);
  }
}
