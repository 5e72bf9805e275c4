package io.leeway.coordinator.admission;

import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Pick;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.Cardinalities.Selection;
import io.leeway.model.roster.Cardinalities.Size;
import io.leeway.model.roster.Grouping;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * An estimate of the heap and the time that a query takes at each coordinator. For how near it
 * comes, see journal/query-admission.md.
 *
 * @param ownBytes for its text, terms and groups
 * @param inputBytes for its members; queries that have an input in common pay for it once
 * @param steps for each instant, of the work that is not metered while it runs
 * @param weight is in proportion to all of its work at a beat, roughly
 * @param groups how many its answers have, of which those that series make are guessed
 */
record Cost(long ownBytes, Map<Input, Long> inputBytes, long steps, long weight, int groups) {
  private static final long PER_CHARACTER = 32;

  /** It also keeps a catalog member, which holds about three copies, within its smaller heap. */
  private static final long PER_METADATA_BYTE = 8;

  private static final long PER_REGEX_INSTRUCTION = 64;

  /** For one term of one group: its state, its partials and its line in the answers. */
  private static final long PER_GROUP = 3_200;

  private static final long PER_GROUP_LABEL = 200;

  /** A query with {@code by} keeps the labels of each group in each zone. */
  private static final long PER_GROUPED_SLICE = 250;

  private static final long PER_SLICE = 60;
  private static final long PER_MEMBER = 4;

  /** Evidence, layouts and plans, which only a zone's owner keeps. */
  private static final long PER_OWNED_SLICE = 500;

  private static final long PER_OWNED_MEMBER = 24;

  /** The partials of a quantile or a ranking describe single members, up to a limit. */
  private static final long PER_RANKED_MEMBER = 100;

  private static final long RANKED_MEMBERS_PER_GROUP = 300;

  /**
   * For a server expression with keys, whose number is not known in advance: the tallies of two
   * beats with about 40 keys each, and the partials and results with about 100.
   */
  private static final long PER_OWNED_KEYED_SLICE = 4_000;

  private static final long PER_KEYED_GROUP = 40_000;

  /** A group's terms are made, hashed and compared by their text. */
  private static final long CHARACTERS_PER_STEP = 16;

  /** How often the share of the bound that a term of gauges gets is worked out for an instant. */
  private static final long ALLOWANCES_PER_TERM = 4;

  private static final long MEMBERS_PER_STEP = 16;

  /** An ordinary query may look at each member of two terms, as a ratio does. */
  private static final long ORDINARY_TERMS = 2;

  /* Weights are in units of one value in one zone. See journal/shedding.md for how they were found. */
  private static final long WEIGHT_OF_A_GROUP = 8;

  /** So many times as much as one value is a histogram, and any other term that has keys. */
  private static final long WEIGHT_OF_A_HISTOGRAM = 2;

  private static final long WEIGHT_OF_KEYS = 16;

  private static final long USUAL_GROUPS_OF_SERIES = 10;

  /** One metric, or one server expression, of some sources. */
  record Input(String metric, Selection selection) {}

  static Cost of(Query query, Function<Selection, Size> sizes, Capacity capacity) {
    long own = ofText(query).ownBytes();
    long weight = WEIGHT_OF_A_GROUP;
    long groups = 1;
    Map<Input, Long> inputs = new HashMap<>();
    for (Term written : query.expression().terms()) {
      Size size = sizeOf(written, query.expression(), sizes);
      own += ofTerm(query, written, size);
      Pick pick = query.expression().picks().get(written);
      Term term = pick != null && labelled(pick, sizes).members() == 0 ? pick.shared() : written;
      Selection selection = new Selection(term.selector(), query.expression().by());
      inputs.put(new Input(term.metric(), selection), ofInput(term, size, capacity));
      weight += weightOf(written, size, term.isShared());
      groups = Math.max(groups, size.groups());
    }
    groups *= query.expression().labelsOfSeries().isEmpty() ? 1 : USUAL_GROUPS_OF_SERIES;
    return new Cost(
        own,
        Map.copyOf(inputs),
        stepsOf(query, sizes, capacity),
        weight,
        (int) Math.min(groups, Grouping.MAX_GROUPS));
  }

  /** The zones of a shared term are worked on once for a whole crowd of queries. */
  private static long weightOf(Term term, Size size, boolean isShared) {
    long ofOneValue = WEIGHT_OF_A_GROUP * size.groups() + (isShared ? 0 : size.slices());
    return ofOneValue
        * (term.isOfHistogram() ? WEIGHT_OF_A_HISTOGRAM : hasKeys(term, size) ? WEIGHT_OF_KEYS : 1);
  }

  private static long ofInput(Term term, Size size, Capacity capacity) {
    long everywhere = PER_SLICE * size.slices() + PER_MEMBER * size.members();
    long owned = PER_OWNED_SLICE * size.slices() + PER_OWNED_MEMBER * size.members();
    owned += hasKeys(term, size) ? PER_OWNED_KEYED_SLICE * size.slices() : 0;
    return everywhere + owned / capacity.owners();
  }

  /** Of a query whose members are not searched for. */
  static Cost ofText(Query query) {
    return new Cost(PER_CHARACTER * query.toString().length(), Map.of(), 0, WEIGHT_OF_A_GROUP, 1);
  }

  /** With a query's labels and annotations, which are only stored. */
  Cost with(Metadata metadata) {
    return new Cost(
        ownBytes + PER_METADATA_BYTE * metadata.storedBytes(), inputBytes, steps, weight, groups);
  }

  /** With the hidden query of one of its windows. */
  Cost with(Cost hidden) {
    Map<Input, Long> inputs = new HashMap<>(inputBytes);
    inputs.putAll(hidden.inputBytes);
    return new Cost(ownBytes + hidden.ownBytes, Map.copyOf(inputs), steps, weight, groups);
  }

  /** If it shared nothing. */
  long aloneBytes() {
    long bytes = ownBytes;
    for (long input : inputBytes.values()) {
      bytes += input;
    }
    return bytes;
  }

  /** Returns the selections whose sizes the cost of a query depends on. */
  static List<Selection> selectionsOf(Query query) {
    Expression expression = query.expression();
    return Stream.concat(
            expression.sharedTerms().stream().map(Term::selector),
            expression.picks().values().stream().map(Pick::labelledServers))
        .map(selector -> new Selection(selector, expression.by()))
        .toList();
  }

  /** A term that has a pick is measured in two parts, since a crowd has the large one in common. */
  private static Size sizeOf(Term term, Expression expression, Function<Selection, Size> sizes) {
    Pick pick = expression.picks().get(term);
    if (pick == null) {
      return sizes.apply(new Selection(term.selector(), expression.by()));
    }
    Size lacking = sizes.apply(new Selection(pick.shared().selector(), List.of()));
    Size having = labelled(pick, sizes);
    return new Size(
        lacking.members() + having.members(), lacking.slices() + having.slices(), 1, false);
  }

  private static Size labelled(Pick pick, Function<Selection, Size> sizes) {
    return sizes.apply(new Selection(pick.labelledServers(), List.of()));
  }

  private static long stepsOf(Query query, Function<Selection, Size> sizes, Capacity capacity) {
    Expression expression = query.expression();
    long steps = 0;
    long groups = 0;
    LongSummaryStatistics members = new LongSummaryStatistics();
    for (Term term : expression.terms()) {
      Size size = sizeOf(term, expression, sizes);
      groups = Math.max(groups, size.groups());
      members.accept(size.members());
    }
    if (expression.isGrouped()) {
      long characters =
          expression.terms().stream().mapToLong(term -> term.toString().length()).sum();
      steps += groups * (characters / CHARACTERS_PER_STEP);
    }
    if (expression.isOfGauges() && expression.aggregate() == null) {
      // Sharing out the bound evaluates each part of the formula once for each part around it.
      long evaluations = expression.formula().parts().mapToLong(part -> part.parts().count()).sum();
      steps += groups * expression.terms().size() * ALLOWANCES_PER_TERM * evaluations;
    }
    long beyondOrdinary = Math.max(0, members.getSum() - ORDINARY_TERMS * members.getMax());
    return steps + beyondOrdinary / MEMBERS_PER_STEP / capacity.owners();
  }

  private static boolean hasKeys(Term term, Size size) {
    return size.hasKeys()
        || (!term.isOfGauge()
            && (!term.keys().isEmpty()
                || term.reduction() instanceof Quantile
                || term.reduction() instanceof TopK));
  }

  private static long ofTerm(Query query, Term term, Size size) {
    int labels = query.expression().by().size();
    long groups = (PER_GROUP + PER_GROUP_LABEL * labels) * size.groups();
    if (term.reduction() instanceof Quantile || term.reduction() instanceof TopK) {
      groups +=
          PER_RANKED_MEMBER * Math.min(size.members(), RANKED_MEMBERS_PER_GROUP * size.groups());
    }
    groups += hasKeys(term, size) ? PER_KEYED_GROUP * size.groups() : 0;
    // With "every", about twice as many instants are worked on at once.
    int copies = query.everyUs() == Query.EVERY_BEAT ? 1 : 2;
    int instructions = term.selector().matchers().stream().mapToInt(Matcher::instructions).sum();
    return copies * groups
        + PER_GROUPED_SLICE * labels * size.slices()
        + PER_REGEX_INSTRUCTION * instructions;
  }
}
