package io.leeway.model.membership;

import io.leeway.model.roster.Member;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A relay's request that the record of an id name a run, or that the run end. It names the run that
 * it replaces, so it can do no harm however late or often it is committed.
 *
 * @param replaces the number of the recorded run that this one has succeeded, or else its own
 * @param heardUs the earliest that the run can have last been heard
 * @param leaving whether the run has said goodbye
 */
public record RunClaim(Member member, long number, long replaces, long heardUs, boolean leaving) {
  public RunId run() {
    return new RunId(member.id(), number);
  }

  public void write(WireWriter out) {
    member.write(out);
    out.fixed64(number).fixed64(replaces).signed(heardUs).flag(leaving);
  }

  public static RunClaim read(WireReader in) {
    return new RunClaim(Member.read(in), in.fixed64(), in.fixed64(), in.signed(), in.flag());
  }
}
