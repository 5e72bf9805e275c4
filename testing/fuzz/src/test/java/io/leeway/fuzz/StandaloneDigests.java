package io.leeway.fuzz;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.SessionFollower;
import io.leeway.protocol.wire.MessageCodec.Message;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Rewrites some relays' digests so that each can be read by itself. An honest one takes steps from
 * those before it, so a liar could not distort its updates, and after one lie the checksum would
 * refuse all the rest. It must be listening before the relays are given their zone.
 */
final class StandaloneDigests implements Wiretap {
  private final Map<Host, SessionFollower> followers = new HashMap<>();
  private final Set<Host> liars = new HashSet<>();

  StandaloneDigests(List<? extends Host> relays) {
    relays.forEach(relay -> followers.put(relay, new SessionFollower()));
  }

  @Override
  public void onReceived(Host from, Host to, Message message) {
    SessionFollower follower = followers.get(to);
    if (follower != null) {
      follower.onReceived(message);
    }
  }

  @Override
  public void onSent(Host from, Host to, Message message) {
    SessionFollower follower = followers.get(from);
    if (follower != null && !liars.contains(from) && message instanceof Digest digest) {
      follower.onSent(digest);
    }
  }

  /** Takes each message that a liar would honestly send, and returns one that says the same. */
  Message of(Host sender, Message message) {
    liars.add(sender);
    SessionFollower follower = followers.get(sender);
    return follower != null && message instanceof Digest digest
        ? follower.standalone(digest)
        : message;
  }
}
