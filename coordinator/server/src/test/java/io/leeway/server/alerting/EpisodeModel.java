package io.leeway.server.alerting;

import java.util.HashSet;
import java.util.Set;

/** The table of docs/alerting.md for one group, written without any of the product's code. */
final class EpisodeModel {
  private final boolean isMetByOneServer;
  private final int beatsInWindow;
  private final int tolerated;

  private final Set<String> excused = new HashSet<>();
  private final Set<String> innocent = new HashSet<>();
  private final Set<String> holders = new HashSet<>();
  private boolean isOpen;
  private int beatsHeld;

  /** How many beats ago the condition failed within the tolerance, and how many ago it held. */
  private int failedAgo;

  private int heldAgo;

  EpisodeModel(boolean isMetByOneServer, int beatsInWindow, int tolerated) {
    this.isMetByOneServer = isMetByOneServer;
    this.beatsInWindow = beatsInWindow;
    this.tolerated = tolerated;
    restart();
  }

  /** The coordinators forget all but the episode. */
  void restart() {
    beatsHeld = 0;
    failedAgo = beatsInWindow;
    heldAgo = beatsInWindow;
    innocent.clear();
  }

  /** Takes whether the condition holds over the servers that reported. */
  void beat(Set<String> reported, Set<String> missing, boolean holds) {
    boolean fails = !holds && missing.size() <= tolerated;
    beatsHeld = holds ? beatsHeld + 1 : 0;
    heldAgo = holds ? 0 : heldAgo + 1;
    failedAgo = fails ? 0 : failedAgo + 1;
    if (fails && isMetByOneServer) {
      innocent.addAll(reported);
    } else {
      innocent.clear();
    }
    if (!isOpen && isFiring()) {
      isOpen = true;
      excused.addAll(missing);
    }
    excused.removeAll(reported);
    holders.clear();
    holders.addAll(missing);
    holders.removeAll(excused);
    holders.removeAll(innocent);
    if (fails && holders.isEmpty()) {
      isOpen = false;
      excused.clear();
    }
  }

  boolean isOpen() {
    return isOpen;
  }

  Set<String> holders() {
    return holders;
  }

  boolean isFiring() {
    return beatsHeld >= beatsInWindow;
  }

  boolean mayBeClear() {
    return !isOpen && failedAgo < beatsInWindow;
  }

  /** A wait that began before a restart may leave it unknown for one window more. */
  boolean mustBeClear() {
    return !isOpen && failedAgo == 0 && heldAgo >= beatsInWindow;
  }
}
