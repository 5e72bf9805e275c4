package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * How far a coordinator has read the catalog. A relay keeps the last one that it is sent, and shows
 * it on each new link, so that a catalog which has been rolled back is noticed.
 *
 * @param position it means nothing to a relay
 * @param signature that of the coordinator, or empty without security
 */
public record CatalogPosition(String position, String signature) implements Frame {
  /** What a relay shows until it has been sent one. */
  public static final CatalogPosition NONE = new CatalogPosition("", "");

  private static final int MAX_CHARACTERS = 16_384;

  @Override
  public void write(WireWriter out) {
    out.text(position).text(signature);
  }

  static CatalogPosition read(WireReader in) {
    CatalogPosition read = new CatalogPosition(in.text(), in.text());
    WireReader.require(
        read.position.length() + read.signature.length() <= MAX_CHARACTERS,
        "a catalog's position is too long");
    return read;
  }
}
