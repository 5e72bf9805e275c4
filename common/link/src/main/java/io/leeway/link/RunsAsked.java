package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A coordinator whose catalog lacks a relay's zone asks whom the relay has heard.
 *
 * @param mostNamed how many runs the reply may name. It only counts the rest
 */
public record RunsAsked(int mostNamed) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.unsigned(mostNamed);
  }

  static RunsAsked read(WireReader in) {
    return new RunsAsked(in.index());
  }
}
