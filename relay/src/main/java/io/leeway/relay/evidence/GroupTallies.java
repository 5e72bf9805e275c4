package io.leeway.relay.evidence;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingInt;

import io.leeway.link.evidence.ExpressionDigest;
import io.leeway.link.evidence.ExpressionDigest.Group;
import io.leeway.link.evidence.ExpressionDigest.Question;
import io.leeway.link.evidence.ExpressionDigest.Tally;
import io.leeway.link.evidence.ExpressionDigest.UnknownSources;
import io.leeway.link.evidence.TallyEncoder;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.ExpressionReading;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * Makes one {@link ExpressionDigest}. Each member of a group is either absent, or listed as having
 * no value, or combined exactly once. So any choice of groups and questions gives a true digest.
 */
public final class GroupTallies {
  /** Keeps a digest well inside what a coordinator takes from a zone. */
  private static final int MAX_WEIGHT = 4 << 20;

  /** Limits the work that one source causes: its values count once for each tally that has them. */
  private static final int MAX_VALUES_PER_SOURCE = 20_000;

  private static final int UNLIMITED = Integer.MAX_VALUE;

  /** What a zone's sources reported for the instant, by their positions. */
  public interface Reports {
    boolean isPresent(int source);

    String idOf(int source);

    /** By the expressions' ids. */
    LongFunction<ExpressionReading> readingsOf(int source);
  }

  private static final class Running {
    final Question question;
    final Listing listing;
    final Combiner combiner;
    final Map<Unknown, BitSet> unknown = new EnumMap<>(Unknown.class);

    Running(Question question, Listing listing) {
      this.question = question;
      this.listing = listing;
      this.combiner = new Combiner(question.combination(), listing.bits());
    }

    void add(int source, String id, ExpressionReading reading) {
      Unknown reason = reading.reason();
      if (reason == null) {
        combiner.add(id, reading.values());
      } else {
        unknown.computeIfAbsent(reason, first -> new BitSet()).set(source);
      }
    }

    int weight() {
      return combiner.weight(listing);
    }

    Tally tally(int mostWeight) {
      List<UnknownSources> leftOut = new ArrayList<>();
      unknown.forEach(
          (reason, some) -> leftOut.add(new UnknownSources(reason, Positions.of(some))));
      return new Tally(question, combiner.summary(listing, mostWeight), leftOut);
    }
  }

  private record Draft(Positions sources, Positions absent, List<Running> tallies) {}

  private final Reports reports;
  private final OutlierFinder outliers;
  private final List<Draft> drafts = new ArrayList<>();
  private final Map<Integer, List<Running>> bySource = new TreeMap<>();

  public GroupTallies(Reports reports, OutlierFinder outliers) {
    this.reports = reports;
    this.outliers = outliers;
  }

  public void addGroup(Positions sources, Map<Question, Listing> questions) {
    List<Running> tallies = new ArrayList<>();
    questions.forEach((question, listing) -> tallies.add(new Running(question, listing)));
    BitSet absent = new BitSet();
    for (int source : sources.stream().toArray()) {
      if (reports.isPresent(source)) {
        bySource.computeIfAbsent(source, first -> new ArrayList<>()).addAll(tallies);
      } else {
        absent.set(source);
      }
    }
    drafts.add(new Draft(sources, Positions.of(absent), tallies));
  }

  public boolean isEmpty() {
    return drafts.isEmpty();
  }

  /** Call it once. It goes source by source, so that only one report is decoded at a time. */
  public ExpressionDigest digest(TallyEncoder encoder, long instantUs) {
    bySource.forEach(this::addSource);
    int share = shareOfWeight();
    List<Group> groups = new ArrayList<>();
    for (Draft draft : drafts) {
      List<Tally> tallies = draft.tallies().stream().map(one -> one.tally(share)).toList();
      groups.add(new Group(draft.sources(), draft.absent(), tallies));
    }
    return encoder.encode(instantUs, groups).with(outliers.take());
  }

  /** The most weight that any tally may have. */
  private int shareOfWeight() {
    return fairShare(
        drafts.stream().flatMap(draft -> draft.tallies().stream()).mapToInt(Running::weight),
        MAX_WEIGHT);
  }

  /** The limit on each demand that keeps their sum within a total. Only the largest are cut. */
  private static int fairShare(IntStream demands, int total) {
    int[] rising = demands.sorted().toArray();
    int left = total;
    for (int i = 0; i < rising.length; i++) {
      int share = left / (rising.length - i);
      if (rising[i] > share) {
        return share;
      }
      left -= rising[i];
    }
    return total;
  }

  private void addSource(int source, List<Running> tallies) {
    String id = reports.idOf(source);
    LongFunction<ExpressionReading> readings = reports.readingsOf(source);
    int share = shareOfValues(tallies, readings);
    Map<Long, Integer> spent = new HashMap<>();
    for (Running tally : tallies) {
      long expression = tally.question.expression();
      ExpressionReading reading = readings.apply(expression);
      int values = reading.values().size();
      if (share != UNLIMITED && spent.merge(expression, values, Integer::sum) - values > share) {
        reading = ExpressionReading.unknown(Unknown.TOO_MUCH_WORK);
      }
      tally.add(source, id, reading);
      outliers.inspect(source, expression, reading.values());
    }
  }

  /**
   * How many values each expression may add, before the source is missing from its later tallies.
   */
  private static int shareOfValues(
      List<Running> tallies, LongFunction<ExpressionReading> readings) {
    ToIntFunction<Running> values =
        tally -> readings.apply(tally.question.expression()).values().size();
    if (tallies.stream().mapToInt(values).sum() <= MAX_VALUES_PER_SOURCE) {
      return UNLIMITED;
    }
    Map<Long, Integer> demands =
        tallies.stream().collect(groupingBy(one -> one.question.expression(), summingInt(values)));
    return fairShare(demands.values().stream().mapToInt(Integer::intValue), MAX_VALUES_PER_SOURCE);
  }
}
