package io.leeway.core.terms;

import io.leeway.core.catalog.StandingQuery;
import io.leeway.core.query.Query;
import io.leeway.core.query.Selector;
import io.leeway.core.query.Term;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The standing queries, grouped by term so that identical expressions share their work. */
public final class TermBook {
  private final Map<Term, LiveTerm> terms = new LinkedHashMap<>();
  private final Map<Long, LiveTerm> byKey = new HashMap<>();
  private final Map<String, LiveTerm> byQuery = new LinkedHashMap<>();
  private final Map<Selector, Membership> memberships = new HashMap<>();
  private final SortedMap<String, StandingQuery> frequent = new TreeMap<>();
  private long version;

  public Collection<LiveTerm> terms() {
    return terms.values();
  }

  public @Nullable LiveTerm withKey(long key) {
    return byKey.get(key);
  }

  public @Nullable LiveTerm ofQuery(String id) {
    return byQuery.get(id);
  }

  public Set<String> queryIds() {
    return byQuery.keySet();
  }

  /** The queries that ask for answers at a pace of their own. */
  public Collection<StandingQuery> frequent() {
    return frequent.values();
  }

  /** Rises with every change. */
  public long version() {
    return version;
  }

  public LiveTerm put(StandingQuery query) {
    LiveTerm term = terms.computeIfAbsent(query.query().term(), this::open);
    if (byQuery.get(query.id()) != term) {
      remove(query.id());
    }
    term.put(query);
    byQuery.put(query.id(), term);
    frequent.remove(query.id());
    if (query.query().everyUs() != Query.EVERY_BEAT) {
      frequent.put(query.id(), query);
    }
    version++;
    return term;
  }

  /** Returns whether there was such a query. */
  public boolean remove(String id) {
    LiveTerm term = byQuery.remove(id);
    if (term == null) {
      return false;
    }
    term.remove(id);
    frequent.remove(id);
    if (term.queries().isEmpty()) {
      terms.remove(term.term());
      byKey.remove(term.key());
      if (term.membership().release()) {
        memberships.remove(term.term().selector());
      }
    }
    version++;
    return true;
  }

  private LiveTerm open(Term term) {
    Membership membership = memberships.computeIfAbsent(term.selector(), Membership::new);
    membership.retain();
    LiveTerm live = new LiveTerm(term, membership);
    byKey.put(live.key(), live);
    return live;
  }
}
