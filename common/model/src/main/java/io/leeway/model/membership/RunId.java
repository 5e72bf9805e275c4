package io.leeway.model.membership;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Names one run of an agent.
 *
 * @param number what the agent drew at random when it started
 */
public record RunId(String source, long number) {
  /** The number in a record that names no run, as one from a backup does. */
  public static final long UNKNOWN = 0;

  public RunId {
    Names.checkText("source id", source);
  }

  /** Returns the name that stands for every run of a source. */
  public static RunId anyOf(String source) {
    return new RunId(source, UNKNOWN);
  }

  public void write(WireWriter out) {
    out.text(source).fixed64(number);
  }

  public static RunId read(WireReader in) {
    return new RunId(in.text(), in.fixed64());
  }
}
