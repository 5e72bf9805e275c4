package io.leeway.protocol.profile;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * What is known of an input that cannot be read in full.
 *
 * @param flags the metrics by which its page reports the failure. It is empty if there is no page
 */
public record UnreadInput(String job, List<String> flags) {
  public void write(WireWriter out) {
    out.text(job).texts(flags);
  }

  public static UnreadInput read(WireReader in) {
    return new UnreadInput(in.text(), in.texts());
  }
}
