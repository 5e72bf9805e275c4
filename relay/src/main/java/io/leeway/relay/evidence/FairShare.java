package io.leeway.relay.evidence;

import io.leeway.protocol.datagram.ExpressionOrder;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/** Divides a total among some demands so that only the largest are cut. */
final class FairShare {
  static final int UNLIMITED = Integer.MAX_VALUE;

  private FairShare() {}

  /** Returns the limit on each demand that keeps their sum within a total. */
  static int of(int[] demands, int total) {
    return of(demands, 0, demands.length, total);
  }

  /** Does the same for the demands from one index until another. */
  static int of(int[] demands, int first, int end, int total) {
    long sum = 0;
    for (int index = first; index < end; index++) {
      sum += demands[index];
    }
    if (sum <= total) {
      return UNLIMITED;
    }
    int[] rising = Arrays.copyOfRange(demands, first, end);
    Arrays.sort(rising);
    int left = total;
    int served = 0;
    while (rising[served] <= left / (rising.length - served)) {
      left -= rising[served++];
    }
    return left / (rising.length - served);
  }

  /**
   * Divides a total among tokens first, and then each token's part among its demands, so that a
   * token gains nothing by making many. Returns the limit on each token's demands.
   */
  static Int2IntMap byToken(int[] demands, int[] tokens, int total) {
    Int2ObjectMap<IntList> grouped = new Int2ObjectOpenHashMap<>();
    for (int index = 0; index < demands.length; index++) {
      grouped.computeIfAbsent(tokens[index], first -> new IntArrayList()).add(demands[index]);
    }
    IntList ofQuestions = grouped.remove(ExpressionOrder.TOKEN_OF_QUESTIONS);
    int part = of(grouped.values().stream().mapToInt(FairShare::sumOf).toArray(), total);
    Int2IntMap limits = new Int2IntOpenHashMap();
    if (ofQuestions != null) {
      long left = total - grouped.values().stream().mapToLong(FairShare::sumOf).sum();
      limits.put(
          ExpressionOrder.TOKEN_OF_QUESTIONS,
          of(ofQuestions.toIntArray(), (int) Math.max(0, left)));
    }
    for (int token : grouped.keySet().toIntArray()) {
      limits.put(token, part == UNLIMITED ? UNLIMITED : of(grouped.get(token).toIntArray(), part));
    }
    return limits;
  }

  private static int sumOf(IntList demands) {
    return (int) Math.min(Integer.MAX_VALUE, demands.intStream().asLongStream().sum());
  }
}
