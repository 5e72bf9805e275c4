package io.leeway.relay.host;

import io.leeway.link.CatalogPosition;
import io.leeway.link.Frame;
import io.leeway.link.Heartbeat;
import io.leeway.link.Link;
import io.leeway.link.Route;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Keeps the last {@link CatalogPosition} that a coordinator sent, and shows it once on each link.
 * Every other frame goes on to the relay. It belongs to the relay's loop.
 */
final class PositionKeeper implements Link.Listener {
  private final Link.Listener relay;

  /** The set is weak, since nobody is told of a link that the relay closes itself. */
  private final Set<Link> shownOn = Collections.newSetFromMap(new WeakHashMap<>());

  private CatalogPosition kept = CatalogPosition.NONE;

  PositionKeeper(Link.Listener relay) {
    this.relay = relay;
  }

  @Override
  public void onFrame(Link link, Frame frame) {
    if (frame instanceof CatalogPosition position) {
      kept = position;
      return;
    }
    if ((frame instanceof Route || frame instanceof Heartbeat) && shownOn.add(link)) {
      link.send(kept);
    }
    relay.onFrame(link, frame);
  }

  @Override
  public void onClosed(Link link) {
    relay.onClosed(link);
  }
}
