package io.leeway.link;

import io.leeway.model.roster.Member;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** Agents that ask to be enrolled, relabelled or retired. Repeated until the roster shows it. */
public record RosterRequests(List<Member> joining, List<String> leaving) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.list(joining, Member::write).texts(leaving);
  }

  static RosterRequests read(WireReader in) {
    return new RosterRequests(in.list(Member::read), in.texts());
  }
}
