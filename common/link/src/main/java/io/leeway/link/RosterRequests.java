package io.leeway.link;

import io.leeway.model.roster.Member;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Agents that ask to be enrolled, relabelled or retired. Repeated until the roster shows it.
 *
 * @param heardByUs by id, the time by which the relay last heard each applicant, if it knows. A
 *     request may be repeated, or wait on its link, long after that
 * @param pins the values that the relay's certificate allows each pinned label. They are never
 *     sent: the receiving end of the link adds them
 * @param refused the applicants that it took out for their labels, each with allowed values in
 *     place of the others
 */
public record RosterRequests(
    List<Member> joining,
    List<String> leaving,
    Map<String, Long> heardByUs,
    Map<String, Set<String>> pins,
    List<Member> refused)
    implements Frame {
  /** The most members in one frame, so that reading it holds the coordinator only briefly. */
  public static final int MAX_JOINING = 600;

  public RosterRequests(List<Member> joining, List<String> leaving) {
    this(joining, leaving, Map.of());
  }

  public RosterRequests(List<Member> joining, List<String> leaving, Map<String, Long> heardByUs) {
    this(joining, leaving, heardByUs, Map.of(), List.of());
  }

  /** The same requests in frames that a coordinator accepts; none if there are no requests. */
  public List<RosterRequests> split() {
    List<RosterRequests> frames = new ArrayList<>();
    for (int from = 0; from < joining.size(); from += MAX_JOINING) {
      int to = Math.min(joining.size(), from + MAX_JOINING);
      frames.add(new RosterRequests(joining.subList(from, to), List.of(), heardByUs));
    }
    if (!leaving.isEmpty()) {
      frames.add(new RosterRequests(List.of(), leaving));
    }
    return frames;
  }

  @Override
  public void write(WireWriter out) {
    out.list(joining, Member::write).texts(leaving);
    if (out.version() >= Versions.V6) {
      joining.forEach(member -> out.signed(heardByUs.getOrDefault(member.id(), Long.MAX_VALUE)));
    }
  }

  static RosterRequests read(WireReader in) {
    List<Member> joining = in.list(MAX_JOINING, Member::read);
    List<String> leaving = in.texts();
    Map<String, Long> heardByUs = new HashMap<>();
    for (Member member : joining) {
      long byUs = in.version() >= Versions.V6 ? in.signed() : Long.MAX_VALUE;
      if (byUs != Long.MAX_VALUE) {
        heardByUs.put(member.id(), byUs);
      }
    }
    return new RosterRequests(joining, leaving, heardByUs);
  }
}
