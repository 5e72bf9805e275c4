package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.alert.UnlistedSeries.Offender;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerAssembler;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.evidence.Subjects;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Term;
import io.leeway.model.roster.KeyValidator;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.ListedSeries;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads one alert's series from the agents whose reports have no room for them. Such a server is
 * missing from every answer, so only this opens its pages, or ends them while it stays so.
 *
 * <p>A few servers are read at a time, one part of each at a beat. A zone's owner reads its own.
 * Until the alert has a row, the owner may not be following it, so every coordinator that does
 * reads them all.
 */
final class OverflowingServers {
  private static final int READ_AT_ONCE = 4;

  /** A read is given up after so many beats without a reply, and its result is then too old. */
  private static final int PATIENCE_BEATS = 6;

  /** No agent has more series in one expression. */
  private static final int MOST_SERIES = 20_000;

  /** One pass through a server's series. */
  private static final class Read {
    final Member server;
    final int zone;
    final EncodedExpression expression;
    final Set<Labels> groups = new HashSet<>();
    final Set<String> lacked = new HashSet<>(0);
    long nextId = ListedSeries.FIRST_ID;
    long firstBeatUs = Long.MAX_VALUE;

    /** When the present part became due, and when it was last asked for. */
    long dueAtUs;

    long askedAtUs;
    @Nullable Bytes reply;

    Read(Member server, int zone, EncodedExpression expression, long dueAtUs) {
      this.server = server;
      this.zone = zone;
      this.expression = expression;
      this.dueAtUs = dueAtUs;
    }
  }

  /**
   * A whole pass. Any other group was absent at some beat from its first on, though perhaps only
   * since a formula lacked some servers.
   */
  private record Pass(long firstBeatUs, long endedAtUs, Set<Labels> groups, Set<String> lacked) {}

  private final Expression alert;
  private final Term term;
  private final Subjects subjects;
  private final SeriesTurns turns;

  /** Null if the agents judge the whole condition. */
  private final @Nullable SupposedSeries supposed;

  private final NavigableMap<String, Read> reads = new TreeMap<>();
  private final Map<String, Pass> passes = new HashMap<>();

  // Every other turn goes to a server that has pages, so that theirs end soon in any incident.
  private String lastOfAll = "";
  private String lastWithPages = "";
  private boolean isTurnOfPages;

  OverflowingServers(
      Expression alert,
      Term term,
      Subjects subjects,
      SeriesTurns turns,
      @Nullable SupposedSeries supposed) {
    this.supposed = supposed;
    this.alert = alert;
    this.term = term;
    this.subjects = subjects;
    this.turns = turns;
  }

  /** Takes in the replies since the last answer, and asks for more. */
  List<Offender> follow(Answer answer, Catalog catalog) {
    MissingMembers missing = answer.result().coverage().missing();
    if (missing.count() == 0 && reads.isEmpty() && passes.isEmpty()) {
      return List.of();
    }
    Timetable timetable = catalog.settings().timetable();
    long beatUs = timetable.beatAtOrBefore(answer.timestampUs());
    long oldestUs = beatUs - PATIENCE_BEATS * timetable.beatUs();
    List<Offender> offenders = new ArrayList<>(0);
    reads
        .values()
        .removeIf(
            read -> !takeReply(read, beatUs, timetable, offenders) || read.dueAtUs < oldestUs);
    passes.values().removeIf(pass -> pass.endedAtUs() < oldestUs);
    offenders.removeIf(one -> one.instantUs() < oldestUs || one.instantUs() > answer.expiresUs());
    beginReads(missing, catalog.pages().of(answer.query()).values(), beatUs, catalog);
    for (Read read : reads.values()) {
      if (read.askedAtUs != beatUs) {
        read.askedAtUs = beatUs;
        ask(answer.query(), read, timetable);
      }
    }
    return offenders;
  }

  /** Returns a recent beat since which a row's server has said that it had no such series. */
  OptionalLong recoveryOf(Page row, String server) {
    Pass pass = passes.get(server);
    return pass == null
            || pass.groups().contains(row.labels())
            || !pass.lacked().stream().allMatch(row.excused()::contains)
        ? OptionalLong.empty()
        : OptionalLong.of(pass.firstBeatUs());
  }

  private void beginReads(
      MissingMembers missing, Collection<Page> rows, long beatUs, Catalog catalog) {
    NavigableMap<String, Zone> waiting = new TreeMap<>();
    for (MissingMembers.Part part : missing.living()) {
      if (part.reason() == Reason.OVER_LIMIT
          && (rows.isEmpty() || turns.isOwn(part.zone(), catalog.placement()))) {
        part.ids().filter(id -> !reads.containsKey(id)).forEach(id -> waiting.put(id, part.zone()));
      }
    }
    NavigableSet<String> withPages = new TreeSet<>();
    if (waiting.size() > READ_AT_ONCE - reads.size()) {
      rows.stream()
          .map(row -> row.labels().get(Schema.INSTANCE))
          .filter(waiting::containsKey)
          .forEach(withPages::add);
    }
    while (reads.size() < READ_AT_ONCE && !waiting.isEmpty()) {
      isTurnOfPages = !isTurnOfPages && !withPages.isEmpty();
      String id =
          isTurnOfPages
              ? after(lastWithPages, withPages)
              : after(lastOfAll, waiting.navigableKeySet());
      lastWithPages = isTurnOfPages ? id : lastWithPages;
      lastOfAll = isTurnOfPages ? lastOfAll : id;
      withPages.remove(id);
      Zone zone = requireNonNull(waiting.remove(id));
      Member server = zone.member(zone.positionOf(id));
      EncodedExpression expression = subjects.expressionOf(server);
      if (expression != null) {
        reads.put(id, new Read(server, zone.number(), expression, beatUs));
      }
    }
  }

  private static String after(String last, NavigableSet<String> ids) {
    return requireNonNullElse(ids.higher(last), ids.first());
  }

  private void ask(String query, Read read, Timetable timetable) {
    long dueAtUs = read.dueAtUs;
    turns.askAgent(
        query,
        asker ->
            ListedSeries.requestOf(
                read.server.id(), asker, read.zone, read.expression.id(), read.nextId, dueAtUs),
        read.askedAtUs,
        timetable,
        reply -> read.reply = read.dueAtUs == dueAtUs ? reply : read.reply);
  }

  /** Returns whether the read goes on. A reply that its server could not have made ends it. */
  private boolean takeReply(Read read, long beatUs, Timetable timetable, List<Offender> offenders) {
    Bytes reply = read.reply;
    if (reply == null) {
      return true;
    }
    ListedSeries part;
    try {
      part = reply.decode(ListedSeries::read);
    } catch (MalformedMessageException e) {
      return false;
    }
    KeyValidator keys = new KeyValidator(read.expression.decode());
    if (!part.series().stream().allMatch(one -> keys.accepts(one.key(), read.server))) {
      return false;
    }
    if (supposed == null) {
      takeSeries(read, part, offenders);
    } else {
      SupposedSeries.Judged judged = supposed.judge(read.server, part, timetable);
      if (judged == null) {
        return false;
      }
      offenders.addAll(judged.offenders());
      read.groups.addAll(judged.groups());
      read.lacked.addAll(judged.lacked());
    }
    read.firstBeatUs = Math.min(read.firstBeatUs, Math.min(beatUs, part.beatUs()));
    if (part.nextId() == ListedSeries.FIRST_ID) {
      passes.put(read.server.id(), new Pass(read.firstBeatUs, beatUs, read.groups, read.lacked));
    }
    boolean goesOn = part.nextId() > read.nextId && read.groups.size() <= MOST_SERIES;
    read.nextId = part.nextId();
    read.dueAtUs = Math.max(beatUs, read.dueAtUs + 1);
    read.reply = null;
    return goesOn;
  }

  private void takeSeries(Read read, ListedSeries part, List<Offender> offenders) {
    for (ListedSeries.Series one : part.series()) {
      List<String> key = new ArrayList<>(one.key().values());
      key.add(0, read.server.id());
      Labels series = term.labelsOf(key);
      SortedMap<String, String> group = AnswerAssembler.groupOf(series, alert);
      read.groups.add(Labels.of(group));
      if (one.heldFromUs() <= part.beatUs()) {
        offenders.add(new Offender(group, series, one.value(), part.beatUs(), one.heldFromUs()));
      }
    }
  }
}
