package io.leeway.coordinator.evaluation;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The queries that an instant is for: at a beat all, and between beats those that have asked. */
public final class RoundQueries {
  private final long instantUs;
  private final boolean beat;
  private final TermRegistry registry;
  private final Set<String> wanted = new LinkedHashSet<>();

  public RoundQueries(long instantUs, boolean beat, TermRegistry registry) {
    this.instantUs = instantUs;
    this.beat = beat;
    this.registry = registry;
  }

  long instantUs() {
    return instantUs;
  }

  public boolean isBeat() {
    return beat;
  }

  /** Returns whether that is one more query. */
  public boolean add(String id) {
    LiveQuery query = registry.query(id);
    return !beat && query != null && !query.isShed() && wanted.add(id);
  }

  /** Never a query that was put after the instant. */
  public boolean includes(LiveQuery query) {
    StandingQuery standing = query.standing();
    return standing.sinceUs() <= instantUs && (beat || wanted.contains(standing.id()));
  }

  /** Not to be changed. */
  BitSet numbers() {
    return beat
        ? registry.numbers()
        : wantedQueries().mapToInt(LiveQuery::number).collect(BitSet::new, BitSet::set, BitSet::or);
  }

  public Collection<LiveTerm> terms() {
    return beat
        ? registry.terms()
        : wantedQueries().flatMap(query -> query.terms().stream()).distinct().toList();
  }

  /** Returns the queries that have asked for this instant between beats. */
  public List<LiveQuery> asking() {
    return wantedQueries().toList();
  }

  private Stream<LiveQuery> wantedQueries() {
    return wanted.stream().map(registry::query).filter(Objects::nonNull);
  }
}
