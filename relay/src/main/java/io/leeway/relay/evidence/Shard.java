package io.leeway.relay.evidence;

import io.leeway.model.keyed.Narrowing;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.ServerExpressionCodec;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.Key;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An expression that has been narrowed to some of its keys. A server that has too many keys for a
 * shared term is asked for shards of the wanted ones.
 */
record Shard(EncodedExpression expression, List<Key> keys) {
  /** More would seldom fit in one pattern, which is costly to find out by compiling it. */
  private static final int MAX_LENGTH_OF_KEYS = 600;

  /**
   * Divides some keys by their hashes, so that one more changes only one shard. A key that is too
   * long is in none, and so are all if the expression cannot be narrowed.
   */
  static List<Shard> allOf(ServerExpression whole, Set<Key> wanted) {
    List<Shard> shards = new ArrayList<>();
    if (Narrowing.canNarrow(whole)) {
      divide(
          whole,
          wanted.stream().filter(key -> key.values().size() == 1).sorted().toList(),
          0,
          shards);
    }
    return shards;
  }

  private static void divide(ServerExpression whole, List<Key> keys, int bit, List<Shard> shards) {
    Optional<Shard> shard = keys.isEmpty() ? Optional.empty() : of(whole, keys);
    shard.ifPresent(shards::add);
    if (shard.isEmpty() && keys.size() > 1 && bit < Integer.SIZE) {
      keys.stream()
          .collect(
              Collectors.partitioningBy(key -> (HashCommon.mix(key.hashCode()) >>> bit & 1) == 0))
          .values()
          .forEach(half -> divide(whole, half, bit + 1, shards));
    }
  }

  private static Optional<Shard> of(ServerExpression whole, List<Key> keys) {
    if (keys.size() > 1 && keys.stream().mapToInt(Key::length).sum() > MAX_LENGTH_OF_KEYS) {
      return Optional.empty();
    }
    try {
      EncodedExpression narrowed = EncodedExpression.of(Narrowing.narrow(whole, keys));
      // An agent of version 11 takes no expression in pieces, so several keys are kept to one.
      boolean fits = keys.size() == 1 || narrowed.length() <= ServerExpressionCodec.MAX_BYTES;
      return fits ? Optional.of(new Shard(narrowed, keys)) : Optional.empty();
    } catch (IllegalArgumentException tooLarge) {
      return Optional.empty();
    }
  }
}
