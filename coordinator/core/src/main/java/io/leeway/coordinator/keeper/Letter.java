package io.leeway.coordinator.keeper;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** What one keeper sends another in a frame. The records are taken in first. */
record Letter(List<StepRecord> records, List<Request> requests, List<Reply> replies) {
  /** Asks for some places of the block that begins with the step number {@code first}. */
  record Request(long id, String sequence, long first, BitSet wanted) {
    void write(WireWriter out) {
      out.unsigned(id).text(sequence).signed(first).bits(wanted);
    }

    static Request read(WireReader in) {
      return new Request(in.unsigned(), in.text(), in.signed(), in.bits());
    }
  }

  /**
   * Comes with the records that were found.
   *
   * @param untilPlace it had no room for the places from this one on
   * @param vouched the places at which the keeper knows that it has never had a step
   * @param isSure false if it may find more later, since it could not read its disk
   */
  record Reply(long id, int untilPlace, BitSet vouched, boolean isSure) {
    /** Returns the reply of a keeper that could not be asked, or does not know the sequence yet. */
    static Reply none(long id) {
      return new Reply(id, Block.SIZE, new BitSet(), /* isSure= */ false);
    }

    void write(WireWriter out) {
      out.unsigned(id).unsigned(untilPlace).bits(vouched).flag(isSure);
    }

    static Reply read(WireReader in) {
      return new Reply(in.unsigned(), in.index(), in.bits(), in.flag());
    }
  }

  Letter() {
    this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  byte[] toBytes() {
    return new WireWriter()
        .list(records, StepRecord::write)
        .list(requests, Request::write)
        .list(replies, Reply::write)
        .toBytes();
  }

  static Letter read(WireReader in) {
    return new Letter(in.list(StepRecord::read), in.list(Request::read), in.list(Reply::read));
  }
}
