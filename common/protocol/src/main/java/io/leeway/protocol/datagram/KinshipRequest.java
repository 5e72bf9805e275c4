package io.leeway.protocol.datagram;

import io.leeway.protocol.profile.UnreadInput;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** An agent asks whether the fleet's profiles say that an unread input has some metrics. */
public record KinshipRequest(String source, UnreadInput input, List<String> metrics)
    implements Datagram {

  public static final int MAX_METRICS = 64;

  @Override
  public void write(WireWriter out) {
    input.write(out.text(source));
    out.texts(metrics);
  }

  public static KinshipRequest read(WireReader in) {
    return new KinshipRequest(
        in.text(), UnreadInput.read(in), in.list(MAX_METRICS, WireReader::text));
  }
}
