package io.leeway.link.evidence;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Plan} from which a relay sizes its sources' filters.
 *
 * @param noiseMultiple no filter is narrower than so many times its source's noise
 * @param budget the messages a second that the zone's share of the cluster's budget comes to
 * @param targets those that have changed. A subject has none at first
 */
public record MovePlan(float noiseMultiple, float budget, List<NewTarget> targets) {
  /** The target that the subject with this number has from now on, if it has one. */
  public record NewTarget(int number, @Nullable Target target) {
    private void write(WireWriter out) {
      out.unsigned(number).optional(target, Target::write);
    }

    private static NewTarget read(WireReader in) {
      return new NewTarget(in.index(), in.optional(Target::read));
    }
  }

  void write(WireWriter out) {
    out.float32(noiseMultiple).float32(budget).list(targets, NewTarget::write);
  }

  static MovePlan read(WireReader in) {
    return new MovePlan(in.float32(), in.float32(), in.list(NewTarget::read));
  }
}
