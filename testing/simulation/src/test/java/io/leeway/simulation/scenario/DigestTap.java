package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.SessionFollower;
import io.leeway.link.evidence.Update;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.Wiretap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads the updates of every digest. It must be listening before the relays start. */
final class DigestTap implements Wiretap {
  private final Map<Host, SessionFollower> followers = new HashMap<>();

  @SuppressWarnings("IdentityHashMapUsage")
  private final Map<Digest, List<Update>> updates = new IdentityHashMap<>();

  private final Set<Host> leftToCaller = new HashSet<>();
  private final Set<Host> ignored = new HashSet<>();

  @Override
  public void onReceived(Host from, Host to, MessageCodec.Message message) {
    if (to instanceof RelayHost && !ignored.contains(to)) {
      followerOf(to).onReceived(message);
    }
  }

  @Override
  public void onSent(Host from, Host to, MessageCodec.Message message) {
    if (message instanceof Digest digest && !leftToCaller.contains(from)) {
      updates.put(digest, read(from, digest));
    }
  }

  /** A tap sees what a relay sends after it has been corrupted, which cannot be followed. */
  void leaveToCaller(Host relay) {
    leftToCaller.add(relay);
  }

  /** Stops following a relay whose sessions will keep ending, so that it drops some plans. */
  void ignore(Host relay) {
    leaveToCaller(relay);
    ignored.add(relay);
  }

  /** Takes the next digest that a relay has made. */
  List<Update> read(Host relay, Digest digest) {
    return followerOf(relay).onSent(digest);
  }

  List<Update> updatesOf(Digest sent) {
    return requireNonNull(updates.get(sent));
  }

  private SessionFollower followerOf(Host relay) {
    return followers.computeIfAbsent(relay, first -> new SessionFollower());
  }
}
