package io.leeway.relay.evidence;

import static io.leeway.protocol.datagram.ExpressionOrder.TOKEN_OF_QUESTIONS;

import io.leeway.protocol.datagram.TokenSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The tokens that need each of a layout's expressions, and the sources of which each needs it. */
public final class Charges {
  private record Need(int token, BitSet sources) {}

  private final Long2ObjectMap<List<Need>> byExpression = new Long2ObjectOpenHashMap<>();
  private int firstToken = TOKEN_OF_QUESTIONS;
  private boolean hasSeveralTokens;

  /**
   * Returns the number that stands for the tokens that need an expression of a source. If none
   * does, as in maintenance, it stands for those that need it of any.
   */
  public int tokenOf(int source, long expression) {
    List<Need> needs = needsOf(expression);
    if (needs.size() <= 1) {
      return needs.isEmpty() ? 0 : needs.get(0).token;
    }
    TokenSet ofAny = new TokenSet();
    TokenSet ofSource = new TokenSet();
    boolean isNeeded = false;
    for (Need need : needs) {
      ofAny.add(need.token);
      if (source >= 0 && need.sources.get(source)) {
        ofSource.add(need.token);
        isNeeded = true;
      }
    }
    return (isNeeded ? ofSource : ofAny).number();
  }

  /** Returns whether standing queries use more than one share. */
  public boolean hasSeveralTokens() {
    return hasSeveralTokens;
  }

  public boolean has(long expression) {
    return byExpression.containsKey(expression);
  }

  /** Returns the expressions of both layouts whose tokens may have changed for some source. */
  public List<Long> differencesFrom(Charges earlier) {
    return earlier
        .byExpression
        .keySet()
        .longStream()
        .filter(id -> has(id) && !needsOf(id).equals(earlier.needsOf(id)))
        .boxed()
        .toList();
  }

  void add(long expression, int token, BitSet sources) {
    List<Need> needs = byExpression.computeIfAbsent(expression, (long first) -> new ArrayList<>(1));
    for (Need need : needs) {
      if (need.token == token) {
        need.sources.or(sources);
        return;
      }
    }
    needs.add(new Need(token, (BitSet) sources.clone()));
    firstToken = firstToken == TOKEN_OF_QUESTIONS ? token : firstToken;
    hasSeveralTokens |= token != firstToken && token != TOKEN_OF_QUESTIONS;
  }

  /** Notes an expression that no token may need yet, so that the first to need it is a change. */
  void addWarmup(long expression) {
    byExpression.computeIfAbsent(expression, (long first) -> new ArrayList<>(0));
  }

  /** Charges an expression to the tokens of another, for whose sake it is evaluated. */
  void addFor(long expression, long served) {
    for (Need need : needsOf(served)) {
      add(expression, need.token, need.sources);
    }
  }

  /**
   * Frees the sources that decide nothing, since a silent agent keeps its last layout's charges.
   */
  void compact() {
    for (List<Need> needs : byExpression.values()) {
      if (needs.size() == 1) {
        needs.set(0, new Need(needs.get(0).token, new BitSet(0)));
      }
    }
  }

  private List<Need> needsOf(long expression) {
    return byExpression.getOrDefault(expression, List.of());
  }
}
