package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Asks a relay for every series that some servers of a subject reported at a beat, whatever the
 * subject's rule lists. A zone's owner sends it, and it causes no message to the servers.
 *
 * @param query the alert that is to be given the reply
 * @param firstPosition the servers before this one in the zone are left out
 */
public record SeriesAsked(String query, long instantUs, Subject subject, int firstPosition)
    implements Frame {
  @Override
  public void write(WireWriter out) {
    subject.write(out.text(query).signed(instantUs));
    out.unsigned(firstPosition);
  }

  public static SeriesAsked read(WireReader in) {
    return new SeriesAsked(in.text(), in.signed(), Subject.read(in), in.index());
  }
}
