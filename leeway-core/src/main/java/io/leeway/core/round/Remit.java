package io.leeway.core.round;

import io.leeway.core.catalog.StandingQuery;
import io.leeway.core.terms.LiveQuery;
import io.leeway.core.terms.LiveTerm;
import io.leeway.core.terms.TermBook;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The queries that an instant is for: at a beat all, and between beats those that have asked. */
final class Remit {
  private final long instantUs;
  private final boolean beat;
  private final TermBook book;
  private final Set<String> wanted = new LinkedHashSet<>();

  Remit(long instantUs, boolean beat, TermBook book) {
    this.instantUs = instantUs;
    this.beat = beat;
    this.book = book;
  }

  long instantUs() {
    return instantUs;
  }

  boolean isBeat() {
    return beat;
  }

  /** Returns whether that is one more query. */
  boolean add(String id) {
    return !beat && wanted.add(id);
  }

  /** Never a query that was put after the instant. */
  boolean includes(LiveQuery query) {
    StandingQuery standing = query.standing();
    return standing.sinceUs() <= instantUs && (beat || wanted.contains(standing.id()));
  }

  /** Not to be changed. */
  BitSet numbers() {
    return beat
        ? book.numbers()
        : wantedQueries().mapToInt(LiveQuery::number).collect(BitSet::new, BitSet::set, BitSet::or);
  }

  Collection<LiveTerm> terms() {
    return beat
        ? book.terms()
        : wantedQueries().flatMap(query -> query.terms().stream()).distinct().toList();
  }

  private Stream<LiveQuery> wantedQueries() {
    return wanted.stream().map(book::query).filter(Objects::nonNull);
  }
}
