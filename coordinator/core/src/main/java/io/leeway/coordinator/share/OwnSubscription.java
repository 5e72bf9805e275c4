package io.leeway.coordinator.share;

import io.leeway.coordinator.frame.Subscription;
import io.leeway.coordinator.frame.Subscription.Kind;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The terms that this coordinator has asked its peers for. It tells them of each change. */
final class OwnSubscription {
  private final Consumer<Subscription> peers;

  /** Null for every term. */
  private @Nullable LongSet terms;

  OwnSubscription(Consumer<Subscription> peers) {
    this.peers = peers;
  }

  boolean isOfAll() {
    return terms == null;
  }

  boolean includes(long term) {
    return terms == null || terms.contains(term);
  }

  /** For a peer on a new link. */
  Subscription whole() {
    return terms == null
        ? Subscription.ALL
        : new Subscription(Kind.ONLY, List.copyOf(terms), List.of());
  }

  void changeToAll() {
    if (terms != null) {
      terms = null;
      peers.accept(whole());
    }
  }

  void changeTo(LongSet wanted) {
    LongSet before = terms;
    terms = new LongOpenHashSet(wanted);
    if (before == null) {
      peers.accept(whole());
    } else {
      sendChange(without(wanted, before), without(before, wanted));
    }
  }

  void add(LongSet wanted) {
    if (terms != null) {
      List<Long> added = without(wanted, terms);
      terms.addAll(wanted);
      sendChange(added, List.of());
    }
  }

  private void sendChange(List<Long> added, List<Long> removed) {
    if (!added.isEmpty() || !removed.isEmpty()) {
      peers.accept(new Subscription(Kind.CHANGE, added, removed));
    }
  }

  private static List<Long> without(LongSet terms, LongSet others) {
    return terms.longStream().filter(term -> !others.contains(term)).boxed().toList();
  }
}
