package io.leeway.link;

import io.leeway.model.roster.Member;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Agents that ask to be enrolled, relabelled or retired. Repeated until the roster shows it.
 *
 * @param pins the values that the relay's certificate allows each pinned label. They are never
 *     sent: the receiving end of the link adds them
 */
public record RosterRequests(
    List<Member> joining, List<String> leaving, Map<String, Set<String>> pins) implements Frame {
  public RosterRequests(List<Member> joining, List<String> leaving) {
    this(joining, leaving, Map.of());
  }

  @Override
  public void write(WireWriter out) {
    out.list(joining, Member::write).texts(leaving);
  }

  static RosterRequests read(WireReader in) {
    return new RosterRequests(in.list(Member::read), in.texts());
  }
}
