package io.leeway.link;

import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** The active relay tells its owner the latest profiles of some of the zone's servers. */
public record HeardProfiles(List<OfServer> servers) implements Frame {
  public static final int MAX_SERVERS = 200;

  public record OfServer(String id, Profile profile) {}

  @Override
  public void write(WireWriter out) {
    out.list(servers, (server, o) -> o.text(server.id()).shared(server.profile(), Profile::write));
  }

  static HeardProfiles read(WireReader in) {
    return new HeardProfiles(
        in.list(MAX_SERVERS, i -> new OfServer(i.text(), i.shared(Profile.class, Profile::read))));
  }
}
