package io.leeway.protocol.join;

import io.leeway.protocol.seal.TokenNumber;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Holds each join token to the number of servers that it states. A relay counts the ids that have
 * asked it for a key since it started, whether or not they got one, and those on its roster.
 */
final class TokenUses {
  /** Only an operator can make a token, so this is reached only after years of them. */
  private static final int MAX_TOKENS = 50_000;

  private final Map<JoinToken.Claims, Set<String>> idsByToken = new LinkedHashMap<>();
  private final Function<TokenNumber, List<String>> enrolledWith;

  TokenUses(Function<TokenNumber, List<String>> enrolledWith) {
    this.enrolledWith = enrolledWith;
  }

  /** Returns whether an authentic token has a place for an id. */
  boolean hasRoom(JoinToken.Claims token, String id) {
    if (token.maxServers() == 0) {
      return true;
    }
    Set<String> ids = idsOf(token);
    if (ids.contains(id) || ids.size() < token.maxServers()) {
      putEnrolledFirst(ids, token);
    }
    return ids.contains(id) || ids.size() < token.maxServers();
  }

  /** An id may have asked before the relay had its roster, and so loses its place to those. */
  private void putEnrolledFirst(Set<String> ids, JoinToken.Claims token) {
    List<String> earlier = List.copyOf(ids);
    ids.clear();
    ids.addAll(enrolledWith.apply(token.number()));
    for (String id : earlier) {
      if (ids.size() < token.maxServers()) {
        ids.add(id);
      }
    }
  }

  void record(JoinToken.Claims token, String id) {
    if (token.maxServers() > 0) {
      idsOf(token).add(id);
    }
  }

  private Set<String> idsOf(JoinToken.Claims token) {
    if (idsByToken.size() >= MAX_TOKENS && !idsByToken.containsKey(token)) {
      idsByToken.remove(idsByToken.keySet().iterator().next());
    }
    return idsByToken.computeIfAbsent(token, first -> new LinkedHashSet<>());
  }
}
