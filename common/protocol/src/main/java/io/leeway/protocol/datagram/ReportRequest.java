package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * "Report for this instant, and report to me from now on."
 *
 * @param introduce the relay does not know this agent, and needs a {@link Hello} first
 */
public record ReportRequest(String source, long instantUs, boolean introduce) implements Datagram {
  @Override
  public void write(WireWriter out) {
    out.text(source).signed(instantUs).flag(introduce);
  }

  static ReportRequest read(WireReader in) {
    return new ReportRequest(in.text(), in.signed(), in.flag());
  }
}
