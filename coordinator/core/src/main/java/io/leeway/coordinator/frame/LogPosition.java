package io.leeway.coordinator.frame;

import io.leeway.catalog.state.HistoryId;
import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * The sender says how far it has read the catalog's log. It has acknowledged no later write.
 *
 * @param fingerprint that of the entry at the index, which names the history that leads to it
 * @param revision of its copy, which may not have applied every entry up to the index yet
 * @param beatUs a beat that had passed when this was sent, or zero if the sender doubts its clock
 * @param asks a number that the receiver is to answer at once, or zero
 * @param answers the number that the receiver has just asked with, or zero
 */
public record LogPosition(
    HistoryId history,
    long index,
    long fingerprint,
    long revision,
    long beatUs,
    long asks,
    long answers)
    implements Frame {
  @Override
  public void write(WireWriter out) {
    history.write(out);
    out.unsigned(index)
        .fixed64(fingerprint)
        .unsigned(revision)
        .signed(beatUs)
        .signed(asks)
        .signed(answers);
  }

  static LogPosition read(WireReader in) {
    return new LogPosition(
        HistoryId.read(in),
        in.unsigned(),
        in.fixed64(),
        in.unsigned(),
        in.signed(),
        in.signed(),
        in.signed());
  }
}
