package io.leeway.link;

import io.leeway.model.membership.UndescribedRuns;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** A relay answers a {@link RunsAsked} with every run that it has heard and that has not ended. */
public record RunsTold(UndescribedRuns runs) implements Frame {
  @Override
  public void write(WireWriter out) {
    runs.write(out);
  }

  static RunsTold read(WireReader in) {
    return new RunsTold(UndescribedRuns.read(in));
  }
}
