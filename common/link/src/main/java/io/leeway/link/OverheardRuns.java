package io.leeway.link;

import io.leeway.model.membership.RunState;
import io.leeway.model.roster.Member;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * The runs that a standby has heard. The zone's owner passes them on to the active relay, which may
 * be out of their reach.
 */
public record OverheardRuns(List<Overheard> runs) implements Frame {
  /**
   * One run, which was surely alive between two times unless the first is the later.
   *
   * @param number {@link RunId#UNKNOWN} for an agent that has no key yet, or no session
   * @param state why such an agent has none
   * @param claimed the number that the run gives itself, even if it has no session
   * @param agentClockUs its own clock when it sent its latest message
   */
  public record Overheard(
      Member member,
      long number,
      RunState state,
      long firstHeardUs,
      long heardUs,
      boolean leaving,
      long claimed,
      long agentClockUs) {
    private void write(WireWriter out) {
      member.write(out);
      out.fixed64(number).choice(state).signed(firstHeardUs).signed(heardUs).flag(leaving);
      out.fixed64(claimed).fixed64(agentClockUs);
    }

    private static Overheard read(WireReader in) {
      return new Overheard(
          Member.read(in),
          in.fixed64(),
          in.choice(RunState.values()),
          in.signed(),
          in.signed(),
          in.flag(),
          in.fixed64(),
          in.fixed64());
    }
  }

  @Override
  public void write(WireWriter out) {
    out.list(runs, Overheard::write);
  }

  static OverheardRuns read(WireReader in) {
    return new OverheardRuns(in.list(RunClaims.MAX_CLAIMS, Overheard::read));
  }
}
