package io.leeway.protocol.datagram;

import io.leeway.protocol.profile.Kinship;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** The reply to a request, with a verdict for each of its metrics in turn. */
public record KinshipReply(KinshipRequest request, List<Kinship> verdicts) implements Datagram {

  @Override
  public String source() {
    return request.source();
  }

  @Override
  public void write(WireWriter out) {
    request.write(out);
    verdicts.forEach(out::choice);
  }

  public static KinshipReply read(WireReader in) {
    KinshipRequest request = KinshipRequest.read(in);
    return new KinshipReply(
        request, request.metrics().stream().map(each -> in.choice(Kinship.values())).toList());
  }
}
