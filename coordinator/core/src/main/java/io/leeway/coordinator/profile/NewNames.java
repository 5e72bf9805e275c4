package io.leeway.coordinator.profile;

import io.leeway.link.Frame;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * A zone's owner says that servers have come to give recorded names, or to have unread inputs,
 * which the catalog has yet to record. It holds for the instants before {@code untilUs}.
 */
public record NewNames(int zone, long untilUs, List<Gain> gains, List<Unread> unread)
    implements Frame {
  /**
   * Some servers that have gained the same names.
   *
   * @param names empty if the servers cannot list theirs, and so may have any
   */
  public record Gain(List<String> servers, List<String> names) {}

  /** A server, and its inputs that have never been read. */
  public record Unread(String server, Profile inputs) {}

  @Override
  public void write(WireWriter out) {
    out.unsigned(zone)
        .signed(untilUs)
        .list(gains, (gain, o) -> o.texts(gain.servers()).texts(gain.names()))
        .list(unread, (one, o) -> o.text(one.server()).shared(one.inputs(), Profile::write));
  }

  public static NewNames read(WireReader in) {
    return new NewNames(
        in.index(),
        in.signed(),
        in.list(i -> new Gain(i.texts(), i.texts())),
        in.list(i -> new Unread(i.text(), i.shared(Profile.class, Profile::read))));
  }
}
