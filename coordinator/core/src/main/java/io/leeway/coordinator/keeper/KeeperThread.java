package io.leeway.coordinator.keeper;

import io.leeway.coordinator.thread.Mailbox;
import java.util.function.Consumer;

/** Carries events to a keeper's thread, and what it says back to the coordinator's. */
final class KeeperThread {
  /** Is called on the coordinator's thread. */
  interface Listener extends Keeper.Front {
    void onTickDone();
  }

  private final Mailbox thread;
  private final Mailbox own;
  private final Listener listener;
  private final Keeper keeper;

  KeeperThread(Steps.Host host, Mailbox own, Listener listener, Keeper.Outlook first) {
    this.thread = host.thread();
    this.own = own;
    this.listener = listener;
    this.keeper = new Keeper(host.disk(), new Front(), first);
  }

  void post(Consumer<Keeper> event) {
    thread.post(() -> keeper.handle(() -> event.accept(keeper)));
  }

  void tick(Keeper.Outlook outlook) {
    post(keeper -> keeper.onTick(outlook));
    thread.post(() -> own.post(listener::onTickDone));
  }

  private final class Front implements Keeper.Front {
    @Override
    public void send(String peer, byte[] letter) {
      own.post(() -> listener.send(peer, letter));
    }

    @Override
    public void onReport(Steps.Report report) {
      own.post(() -> listener.onReport(report));
    }

    @Override
    public void onFailure(RuntimeException failure) {
      own.post(() -> listener.onFailure(failure));
    }
  }
}
