package io.leeway.coordinator.keeper;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A step or a confirmed gap, as it is stored and sent.
 *
 * @param sequence a hash of its key and its cluster
 * @param body as {@link StepCodec} makes it
 */
@SuppressWarnings("ArrayRecordComponent") // Records are never compared.
public record StepRecord(String sequence, long timeUs, byte[] body) {
  void write(WireWriter out) {
    out.text(sequence).signed(timeUs).bytes(body);
  }

  static StepRecord read(WireReader in) {
    return new StepRecord(in.text(), in.signed(), in.bytes());
  }
}
