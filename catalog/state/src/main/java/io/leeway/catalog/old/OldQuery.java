package io.leeway.catalog.old;

import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Term;
import io.leeway.protocol.wire.WireReader;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A standing query of an old catalog.
 *
 * @param text the canonical text, which for a query of series ends with the labels that agents
 *     tested
 */
public record OldQuery(
    String id,
    String text,
    long revision,
    long sinceUs,
    String owner,
    SortedMap<String, String> labels,
    SortedMap<String, String> annotations) {
  private static final Pattern SERIES_CLAUSE = Pattern.compile(" series \\(([^()]*)\\)$");

  static OldQuery read(WireReader in, int version) {
    return new OldQuery(
        in.text(),
        in.text(),
        in.unsigned(),
        in.signed(),
        in.text(),
        readMetadata(in, version),
        readMetadata(in, version));
  }

  /** Reads the command that put a query, which has no revision or date yet. */
  static OldQuery readPut(WireReader in, int version) {
    return new OldQuery(
        in.text(),
        in.text(),
        0,
        0,
        in.text(),
        readMetadata(in, version),
        readMetadata(in, version));
  }

  private static SortedMap<String, String> readMetadata(WireReader in, int version) {
    return version >= 5 ? in.labels() : new TreeMap<>();
  }

  /** Parses an old stored text. */
  public static Query parse(String text) {
    return Query.parseStored(SERIES_CLAUSE.matcher(text).replaceFirst(" series ()"));
  }

  /** Returns whether the label "id" named the server in an old stored text. */
  public static boolean isIdOfServers(String text) {
    return !seriesLabelsOf(text).contains(Schema.ID);
  }

  private static List<String> seriesLabelsOf(String text) {
    return SERIES_CLAUSE
        .matcher(text)
        .results()
        .flatMap(clause -> Stream.of(clause.group(1).split(" ")))
        .toList();
  }

  /** Returns the gauges that relays summarised for the query, which had to be declared. */
  List<String> gauges() {
    return parse(text).expression().terms().stream()
        .filter(Term::isOfGauge)
        .map(Term::metric)
        .toList();
  }

  /** Returns the tests by which each of the query's terms chose its servers. */
  List<List<Matcher>> selectors() {
    List<String> seriesLabels = seriesLabelsOf(text);
    // Today "id" names the server only in a query of declared metrics.
    Query query = isIdOfServers(text) ? parse(text).withDeclared(true) : parse(text);
    return query.expression().terms().stream()
        .map(
            term ->
                term.selector().matchers().stream()
                    .filter(matcher -> !seriesLabels.contains(matcher.label()))
                    .map(Matcher::asWritten)
                    .toList())
        .distinct()
        .toList();
  }

  /** Returns whether coordinators registered it, to find the servers behind an alert. */
  public boolean isRanking() {
    return owner.equals("(alerting)");
  }
}
