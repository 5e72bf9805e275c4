package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * An owner's reply to {@link RosterRequests}: these sources have been retired since the dates of
 * their applications. Only a relay of version 6 gives dates, so no other is sent it.
 */
public record OutdatedApplications(List<String> sources) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.texts(sources);
  }

  static OutdatedApplications read(WireReader in) {
    return new OutdatedApplications(in.texts());
  }
}
