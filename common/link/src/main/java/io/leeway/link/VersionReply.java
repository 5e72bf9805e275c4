package io.leeway.link;

import io.leeway.protocol.wire.WireWriter;

/**
 * The accepting end's answer to a link's first frame. Its header tells the dialling end which
 * versions it may use. State machines do not see it.
 */
public record VersionReply() implements Frame {
  @Override
  public void write(WireWriter out) {}
}
