package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** A letter from one coordinator's keeper of steps to another's, which alone decodes it. */
public record StepFrame(byte[] letter) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.bytes(letter);
  }

  static StepFrame read(WireReader in) {
    return new StepFrame(in.bytes());
  }
}
