package io.leeway.core.link;

import io.leeway.core.roster.Member;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** Agents that ask to be enrolled, relabelled or retired. Repeated until the roster shows it. */
public record Applications(List<Member> joining, List<String> leaving) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.list(joining, Member::write).texts(leaving);
  }

  static Applications read(WireReader in) {
    return new Applications(in.list(Member::read), in.texts());
  }
}
