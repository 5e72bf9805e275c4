package io.leeway.server.timeline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.coordinator.frame.TimelineFrame;
import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.PeerHello;
import io.leeway.network.EventLoops;
import io.leeway.network.MachineRunner;
import io.leeway.network.TcpLinks;
import io.leeway.network.TrafficCounter;
import io.leeway.protocol.time.Clock;
import io.leeway.security.Credentials;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The timeline's own links to the other coordinators, so that a large reply is never queued ahead
 * of a partial or a heartbeat. Each is dialled when it is first needed, and is silent while idle.
 * It opens with a peer's hello, and so needs a coordinator's certificate.
 */
public final class PeerLinks implements Peers, AutoCloseable {
  /** No coordinator has an empty id. */
  private static final PeerHello HELLO = new PeerHello("");

  /** A little more than a peer waits for its own disk. */
  private static final long PATIENCE_MS = 4_000;

  /** After a peer has let a request run out, it gets only so long until it has replied again. */
  private static final long SHORT_PATIENCE_MS = 500;

  private static final long SUSPECTED_US = 60_000_000;

  private static final class Call {
    final String id;
    final String address;
    final Link link;
    final Map<Long, CompletableFuture<byte[]>> waiting = new HashMap<>();
    long heardAtUs = Clock.SYSTEM.monotonicUs();

    Call(String id, String address, Link link) {
      this.id = id;
      this.address = address;
      this.link = link;
    }
  }

  private final EventLoops loops = new EventLoops("timeline-links", 1);
  private final MachineRunner runner = loops.newRunner();
  private final TcpLinks links;
  private volatile SortedMap<String, String> addresses = new TreeMap<>();

  // These belong to its loop.
  private final Map<String, Call> calls = new HashMap<>();
  private final Map<String, Long> suspectedUntilUs = new HashMap<>();
  private long lastRequest;

  public PeerLinks(TrafficCounter traffic, @Nullable Credentials credentials) {
    links = new TcpLinks(CoordinatorFrames.WIRE, loops, runner, traffic, credentials);
    runner.execute(() -> links.start(new Replies()));
  }

  /** Says where the other coordinators are, by their ids. */
  public void setAddresses(SortedMap<String, String> present) {
    addresses = present;
  }

  @Override
  public SortedSet<String> ids() {
    return new TreeSet<>(addresses.keySet());
  }

  @Override
  public CompletableFuture<byte[]> ask(String id, byte[] request) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    runner.execute(() -> send(id, request, reply));
    return reply.orTimeout(PATIENCE_MS, MILLISECONDS);
  }

  /**
   * Returns a listener for a coordinator's port, which keeps the other timelines' links from the
   * coordinator.
   *
   * @param thread runs a task on the thread that those links belong to
   */
  public static Link.Listener serving(
      Function<byte[], CompletableFuture<byte[]>> server, Executor thread, Link.Listener rest) {
    Set<Link> ofTimelines = Collections.newSetFromMap(new IdentityHashMap<>());
    return new Link.Listener() {
      @Override
      public void onFrame(Link link, Frame frame) {
        if (HELLO.equals(frame)) {
          ofTimelines.add(link);
        } else if (frame instanceof TimelineFrame request && ofTimelines.contains(link)) {
          server
              .apply(request.body())
              .thenAcceptAsync(body -> link.send(new TimelineFrame(request.id(), body)), thread);
        } else {
          rest.onFrame(link, frame);
        }
      }

      @Override
      public void onClosed(Link link) {
        ofTimelines.remove(link);
        rest.onClosed(link);
      }
    };
  }

  @Override
  public void close() {
    runner.stop(links::close);
    loops.close();
  }

  private void send(String id, byte[] request, CompletableFuture<byte[]> reply) {
    String address = addresses.get(id);
    Call call = calls.get(id);
    if (call != null && !call.address.equals(address)) {
      end(call);
      call = null;
    }
    if (address == null) {
      reply.completeExceptionally(new IOException("there is no coordinator " + id));
      return;
    } else if (call == null) {
      call = new Call(id, address, links.dial(address));
      calls.put(id, call);
      call.link.send(HELLO);
    }
    long number = ++lastRequest;
    long sentAtUs = Clock.SYSTEM.monotonicUs();
    if (sentAtUs < suspectedUntilUs.getOrDefault(id, Long.MIN_VALUE)) {
      reply.orTimeout(SHORT_PATIENCE_MS, MILLISECONDS);
    }
    call.waiting.put(number, reply);
    call.link.send(new TimelineFrame(number, request));
    Call used = call;
    reply.whenCompleteAsync((body, failure) -> onDone(used, number, sentAtUs), runner);
  }

  /** A link that has long been silent may be dead without its socket knowing. */
  private void onDone(Call call, long number, long sentAtUs) {
    long nowUs = Clock.SYSTEM.monotonicUs();
    if (call.waiting.remove(number) != null && call.heardAtUs <= sentAtUs) {
      suspectedUntilUs.put(call.id, nowUs + SUSPECTED_US);
      if (nowUs - call.heardAtUs >= MILLISECONDS.toMicros(PATIENCE_MS)) {
        end(call);
      }
    }
  }

  private void end(Call call) {
    calls.remove(call.id, call);
    call.link.close();
    List<CompletableFuture<byte[]>> waiting = List.copyOf(call.waiting.values());
    call.waiting.clear();
    waiting.forEach(reply -> reply.completeExceptionally(new IOException("the link has ended")));
  }

  private final class Replies implements Link.Listener {
    @Override
    public void onFrame(Link link, Frame frame) {
      Call call = callOn(link);
      if (call != null && frame instanceof TimelineFrame reply) {
        call.heardAtUs = Clock.SYSTEM.monotonicUs();
        suspectedUntilUs.remove(call.id);
        CompletableFuture<byte[]> waiting = call.waiting.remove(reply.id());
        if (waiting != null) {
          waiting.complete(reply.body());
        }
      }
    }

    @Override
    public void onClosed(Link link) {
      Call call = callOn(link);
      if (call != null) {
        end(call);
      }
    }

    private @Nullable Call callOn(Link link) {
      return calls.values().stream().filter(call -> call.link.equals(link)).findAny().orElse(null);
    }
  }
}
