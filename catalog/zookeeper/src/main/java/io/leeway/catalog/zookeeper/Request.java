package io.leeway.catalog.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.zookeeper.Nodes.Volume;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** A ZooKeeper operation as a value, so that it can be sent to more than one member. */
interface Request<T> {
  /** A line of ZooKeeper's configuration, as far as the server's first port. */
  Pattern SERVER = Pattern.compile("(?m)^server\\.\\d+=((?:\\[.*?]|[^:]*):\\d+)");

  void send(ZooKeeper session, CompletableFuture<T> reply);

  record Content(byte[] data, Stat stat) {}

  /** The reply completes on a thread of ZooKeeper's. */
  default CompletableFuture<T> sendTo(ZooKeeper session) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    send(session, reply);
    return reply;
  }

  static <T> T await(CompletableFuture<T> reply) throws KeeperException, InterruptedException {
    try {
      return reply.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof KeeperException failure) {
        throw failure;
      }
      throw new IllegalStateException(e);
    }
  }

  /** Watches a node and all below it, for as long as the session lasts. */
  static Request<String> watch(String path, Watcher watcher) {
    return (session, reply) ->
        session.addWatch(
            path,
            watcher,
            AddWatchMode.PERSISTENT_RECURSIVE,
            (code, at, context) -> settle(reply, code, path, path),
            null);
  }

  static Request<Content> read(String path) {
    return (session, reply) ->
        session.getData(
            path,
            false,
            (code, at, context, data, stat) -> settle(reply, code, at, new Content(data, stat)),
            null);
  }

  /**
   * Where each server of the member's own ensemble takes followers, as {@code host:port}. It is
   * empty if the member does not say.
   */
  static Request<Set<String>> ensemble() {
    return (session, reply) ->
        session.getConfig(
            false,
            (code, at, context, config, stat) -> {
              String text = config == null ? "" : new String(config, UTF_8);
              reply.complete(
                  SERVER.matcher(text).results().map(line -> line.group(1)).collect(toSet()));
            },
            null);
  }

  static Request<Stat> stat(String path) {
    return (session, reply) ->
        session.exists(
            path, false, (code, at, context, stat) -> settle(reply, code, at, stat), null);
  }

  /** Looks for a node that need not exist, and tells any watcher of its next change. */
  static Request<Optional<Stat>> find(String path, @Nullable Watcher watcher) {
    return (session, reply) ->
        session.exists(
            path,
            watcher,
            (code, at, context, stat) ->
                settle(
                    reply,
                    code == Code.NONODE.intValue() ? Code.OK.intValue() : code,
                    at,
                    Optional.ofNullable(stat)),
            null);
  }

  static Request<List<ACL>> acl(String path) {
    return (session, reply) ->
        session.getACL(
            path, null, (code, at, context, acl, stat) -> settle(reply, code, at, acl), null);
  }

  static Request<List<String>> children(String path) {
    return (session, reply) ->
        session.getChildren(
            path, false, (code, at, context, names) -> settle(reply, code, at, names), null);
  }

  static Request<String> create(String path, byte[] data, CreateMode mode) {
    return (session, reply) ->
        session.create(
            path,
            data,
            InheritingClient.aclOf(session),
            mode,
            (code, at, context, name) -> settle(reply, code, at, name),
            null);
  }

  /**
   * Finds out whether an entry of some length would be taken, and makes none. It is sent together
   * with a check that always fails, and ZooKeeper reports the first failure.
   */
  static Request<Boolean> wouldTakeEntry(long knownIndex, int length) {
    String prefix = Volume.of(knownIndex + 1).entryPrefix();
    return (session, reply) ->
        session.multi(
            List.of(
                Op.create(
                    prefix,
                    new byte[length],
                    InheritingClient.aclOf(session),
                    CreateMode.PERSISTENT_SEQUENTIAL),
                Op.check(Nodes.NEVER_MADE, Nodes.ANY_VERSION)),
            (code, at, context, results) -> {
              boolean isRefused = isRefusal(Code.get(code));
              boolean isKnown = isRefused || code == Code.NONODE.intValue();
              settle(reply, isKnown ? Code.OK.intValue() : code, prefix, !isRefused);
            },
            null);
  }

  /** Returns whether ZooKeeper's own rules forbid a write, so that no retry can succeed. */
  static boolean isRefusal(Code code) {
    return code == Code.NOAUTH || code == Code.QUOTAEXCEEDED;
  }

  static Request<Stat> write(String path, byte[] data, int version) {
    return (session, reply) ->
        session.setData(
            path, data, version, (code, at, context, stat) -> settle(reply, code, at, stat), null);
  }

  /**
   * A write that changes nothing, and a read of the log's last index. A member handles a session's
   * requests in order, so the read counts every entry that was committed before the write. The
   * write is to a node that nobody watches, or every member would announce it to every coordinator.
   *
   * @param knownIndex an index that the member is known to have reached, or zero
   */
  static Request<Long> confirmation(long knownIndex) {
    return (session, reply) -> {
      CompletableFuture<Stat> written =
          write(Nodes.ROOT, new byte[0], Nodes.ANY_VERSION).sendTo(session);
      CompletableFuture<Long> read = lastIndex(Volume.of(knownIndex + 1)).sendTo(session);
      written.whenComplete(
          (root, failure) -> {
            if (failure == null) {
              passOn(read, reply);
            } else {
              reply.completeExceptionally(failure);
            }
          });
    };
  }

  /** Reads the index of the log's last entry, given that all volumes before this one are full. */
  private static Request<Long> lastIndex(Volume volume) {
    return (session, reply) ->
        stat(volume.path())
            .sendTo(session)
            .whenComplete(
                (stat, failure) -> {
                  if (failure instanceof KeeperException.NoNodeException && volume.number() > 0) {
                    reply.complete(volume.entriesBefore());
                  } else if (failure != null) {
                    reply.completeExceptionally(failure);
                  } else if (volume.lastIndex(stat) == volume.end()) {
                    lastIndex(volume.next()).send(session, reply);
                  } else {
                    reply.complete(volume.lastIndex(stat));
                  }
                });
  }

  /**
   * Finds out whether the log has, or had, another entry than the one that was read at an index. An
   * entry is dropped only once the snapshot in force outlines it.
   */
  static Request<Boolean> contradiction(Reading reading) {
    if (reading.zxid() == 0) {
      return (session, reply) -> reply.complete(false);
    }
    Request<Boolean> ofOutline =
        read(Nodes.SNAPSHOT)
            .map(
                node -> Outline.parse(Manifest.decode(node.data()).outline()).contradicts(reading));
    return find(Nodes.entry(reading.index()), null)
        .then(
            entry ->
                entry.isEmpty()
                    ? ofOutline
                    : (session, reply) -> reply.complete(reading.differsFrom(entry.get())));
  }

  default <U> Request<U> map(Function<T, U> change) {
    return then(value -> (session, reply) -> reply.complete(change.apply(value)));
  }

  /** Follows this request, in the same session, with one that depends on its reply. */
  private <U> Request<U> then(Function<T, Request<U>> next) {
    return (session, reply) ->
        sendTo(session)
            .whenComplete(
                (value, failure) -> {
                  if (failure == null) {
                    next.apply(value).send(session, reply);
                  } else {
                    reply.completeExceptionally(failure);
                  }
                });
  }

  /** Deletes all of the nodes, or none. */
  static Request<List<String>> delete(List<String> paths) {
    List<Op> deletions = paths.stream().map(path -> Op.delete(path, Nodes.ANY_VERSION)).toList();
    return (session, reply) ->
        session.multi(
            deletions,
            (code, at, context, results) -> settle(reply, code, paths.get(0), paths),
            null);
  }

  /** Unlike a dependent stage, it does not wrap a failure. */
  private static <T> void passOn(CompletableFuture<T> from, CompletableFuture<T> to) {
    from.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            to.complete(value);
          } else {
            to.completeExceptionally(failure);
          }
        });
  }

  private static <T> void settle(CompletableFuture<T> reply, int code, String path, T value) {
    if (code == Code.OK.intValue()) {
      reply.complete(value);
    } else {
      reply.completeExceptionally(KeeperException.create(Code.get(code), path));
    }
  }
}
