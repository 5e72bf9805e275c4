package io.leeway.link.evidence;

import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** Some present sources of a subject that have no value, for one reason. */
public record UnknownSources(Unknown reason, Positions sources) {
  private static final Unknown[] REASONS = Unknown.values();

  void write(WireWriter out) {
    sources.write(out.choice(reason));
  }

  static UnknownSources read(WireReader in) {
    return new UnknownSources(in.choice(REASONS), Positions.read(in));
  }
}
