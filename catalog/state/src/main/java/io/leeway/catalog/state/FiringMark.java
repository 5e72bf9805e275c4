package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;

/**
 * Some groups of an alert have fired, and their coordinator has yet to write whom they lacked. Any
 * missing member may be at fault until then, so no tolerance clears a group within the scope.
 *
 * @param writer a random number of the coordinator's process, since a restart forgets the lists
 * @param serial the number of its latest write that added to the mark
 * @param firedUs the latest instant at which one of the groups fired
 */
public record FiringMark(long writer, long serial, long firedUs, OverflowScope scope) {
  /** Returns the same mark, for these slots alone. */
  public FiringMark of(OverflowScope slots) {
    return new FiringMark(writer, serial, firedUs, slots);
  }

  FiringMark with(FiringMark other) {
    BitSet slots = slotsAs(other);
    slots.or(other.scope.open());
    return new FiringMark(
        writer,
        Math.max(serial, other.serial),
        Math.max(firedUs, other.firedUs),
        OverflowScope.of(other.scope.by(), slots));
  }

  /** A lifting that was decided before the mark last grew changes nothing. */
  FiringMark without(FiringMark lifted) {
    BitSet slots = slotsAs(lifted);
    slots.andNot(lifted.scope.open());
    return serial == lifted.serial ? of(OverflowScope.of(lifted.scope.by(), slots)) : this;
  }

  private BitSet slotsAs(FiringMark other) {
    return (BitSet) scope.dividedBy(other.scope.by()).open().clone();
  }

  void write(WireWriter out) {
    scope.write(out.fixed64(writer).unsigned(serial).signed(firedUs));
  }

  static FiringMark read(WireReader in) {
    return new FiringMark(in.fixed64(), in.unsigned(), in.signed(), OverflowScope.read(in));
  }
}
