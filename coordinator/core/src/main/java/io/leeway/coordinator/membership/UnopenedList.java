package io.leeway.coordinator.membership;

import io.leeway.link.Frame;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * The runs that one relay has heard in a zone that the catalog lacks. They are missing members from
 * one beat until another, unless a later list of the relay replaces this one.
 */
public record UnopenedList(
    String zone, String relay, long fromUs, long untilUs, UndescribedRuns runs) implements Frame {
  @Override
  public void write(WireWriter out) {
    runs.write(out.text(zone).text(relay).signed(fromUs).signed(untilUs));
  }

  public static UnopenedList read(WireReader in) {
    return new UnopenedList(
        in.text(), in.text(), in.signed(), in.signed(), UndescribedRuns.read(in));
  }
}
