package io.leeway.link;

import io.leeway.model.roster.Member;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Agents that ask to be enrolled, relabelled or retired. Repeated until the roster shows it.
 *
 * @param heardByUs by id, the time by which the relay last heard each applicant, if it knows. A
 *     request may be repeated, or wait on its link, long after that. For those that are leaving, it
 *     is when the relay asked
 * @param doubtUs how much earlier than those times it may have been, by the relay's clock
 * @param twins agents that share the id of an enrolled source, which may need a stand-in for one of
 *     them. They are not sent before version 6
 * @param pins the values that the relay's certificate allows each pinned label. They are never
 *     sent: the receiving end of the link adds them
 * @param refused the applicants that it took out for their labels, each with allowed values in
 *     place of the others
 * @param forbidden the same applicants, as they describe themselves
 */
public record RosterRequests(
    List<Member> joining,
    List<String> leaving,
    Map<String, Long> heardByUs,
    long doubtUs,
    List<Member> twins,
    Map<String, Set<String>> pins,
    List<Member> refused,
    List<Member> forbidden)
    implements Frame {
  /** The most members in one frame, so that reading it holds the coordinator only briefly. */
  public static final int MAX_JOINING = 600;

  public RosterRequests(List<Member> joining, List<String> leaving) {
    this(joining, leaving, Map.of(), 0);
  }

  public RosterRequests(
      List<Member> joining, List<String> leaving, Map<String, Long> heardByUs, long doubtUs) {
    this(joining, leaving, heardByUs, doubtUs, List.of(), Map.of(), List.of(), List.of());
  }

  /** Returns the frames that tell of twins. */
  public static List<RosterRequests> ofTwins(List<Member> twins) {
    List<RosterRequests> frames = new ArrayList<>();
    for (int from = 0; from < twins.size(); from += MAX_JOINING) {
      List<Member> some = twins.subList(from, Math.min(twins.size(), from + MAX_JOINING));
      frames.add(
          new RosterRequests(
              List.of(), List.of(), Map.of(), 0, some, Map.of(), List.of(), List.of()));
    }
    return frames;
  }

  public RosterRequests withoutLeaving(Predicate<String> stays) {
    List<String> others = leaving.stream().filter(stays.negate()).toList();
    return new RosterRequests(joining, others, heardByUs, doubtUs, twins, pins, refused, forbidden);
  }

  /** Returns the same requests with some of the refused joining, as they describe themselves. */
  public RosterRequests admitting(Predicate<Member> isAdmitted) {
    List<Member> admitted = forbidden.stream().filter(isAdmitted).toList();
    Set<String> ids = admitted.stream().map(Member::id).collect(Collectors.toSet());
    return new RosterRequests(
        Stream.concat(joining.stream(), admitted.stream()).toList(),
        leaving,
        heardByUs,
        doubtUs,
        twins,
        pins,
        refused.stream().filter(member -> !ids.contains(member.id())).toList(),
        forbidden.stream().filter(member -> !ids.contains(member.id())).toList());
  }

  /** Returns the same requests with some of the applicants among the twins instead. */
  public RosterRequests withTwins(Predicate<Member> isTwin) {
    Stream<Member> moved = Stream.concat(joining.stream(), refused.stream()).filter(isTwin);
    return new RosterRequests(
        joining.stream().filter(isTwin.negate()).toList(),
        leaving,
        heardByUs,
        doubtUs,
        Stream.concat(twins.stream(), moved).toList(),
        pins,
        refused.stream().filter(isTwin.negate()).toList(),
        forbidden.stream().filter(isTwin.negate()).toList());
  }

  /** Returns the earliest that an applicant can have last been heard, or the end of time. */
  public long heardFromUs(String id) {
    Long byUs = heardByUs.get(id);
    return byUs == null ? Long.MAX_VALUE : byUs - doubtUs;
  }

  /** Returns the time by which the relay asked for the retirements, or the end of time. */
  public long leavingByUs() {
    return leaving.isEmpty()
        ? Long.MAX_VALUE
        : heardByUs.getOrDefault(leaving.get(0), Long.MAX_VALUE);
  }

  /** The same requests in frames that a coordinator accepts; none if there are no requests. */
  public List<RosterRequests> split() {
    List<RosterRequests> frames = new ArrayList<>();
    for (int from = 0; from < joining.size(); from += MAX_JOINING) {
      int to = Math.min(joining.size(), from + MAX_JOINING);
      frames.add(new RosterRequests(joining.subList(from, to), List.of(), heardByUs, doubtUs));
    }
    if (!leaving.isEmpty()) {
      frames.add(new RosterRequests(List.of(), leaving, heardByUs, doubtUs));
    }
    return frames;
  }

  @Override
  public void write(WireWriter out) {
    out.list(joining, Member::write).texts(leaving);
    joining.forEach(member -> out.signed(heardByUs.getOrDefault(member.id(), Long.MAX_VALUE)));
    out.unsigned(doubtUs).list(twins, Member::write);
    if (!leaving.isEmpty()) {
      out.signed(leavingByUs());
    }
  }

  static RosterRequests read(WireReader in) {
    List<Member> joining = in.list(MAX_JOINING, Member::read);
    List<String> leaving = in.texts();
    Map<String, Long> heardByUs = new HashMap<>();
    for (Member member : joining) {
      long byUs = in.signed();
      if (byUs != Long.MAX_VALUE) {
        heardByUs.put(member.id(), byUs);
      }
    }
    long doubtUs = in.unsigned();
    List<Member> twins = in.list(MAX_JOINING - joining.size(), Member::read);
    long leavingByUs = !leaving.isEmpty() ? in.signed() : Long.MAX_VALUE;
    if (leavingByUs != Long.MAX_VALUE) {
      leaving.forEach(id -> heardByUs.put(id, leavingByUs));
    }
    return new RosterRequests(
        joining, leaving, heardByUs, doubtUs, twins, Map.of(), List.of(), List.of());
  }
}
