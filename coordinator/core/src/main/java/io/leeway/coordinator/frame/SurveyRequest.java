package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** Asks a coordinator for a {@link SurveyReply}, because a client wants the cluster's status. */
public record SurveyRequest(long id) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.unsigned(id);
  }

  static SurveyRequest read(WireReader in) {
    return new SurveyRequest(in.unsigned());
  }
}
