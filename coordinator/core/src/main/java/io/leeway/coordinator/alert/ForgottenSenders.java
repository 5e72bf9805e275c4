package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.ForgottenValues;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.time.CatalogTimes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one alert's pages open while their trouble is that of a sender which an agent has forgotten
 * for its silence. Answers leave such a sender out, so its agent is asked what it would add.
 *
 * <p>A server is missing from the alert before its agent forgets a sender. So only the servers that
 * have been missing since a page opened are asked, and only once that page would end. Most pages
 * have none. A page asks its own server, or else those that it names, or else all of them. If this
 * coordinator has missed a beat of such a page, or has lost count of the missing, it goes through
 * all the members that are pushed the metrics, some at each beat.
 */
final class ForgottenSenders {
  /** Asks agents. A request or its reply may be lost. */
  interface Agents {
    void ask(Question question, long atUs, Consumer<ForgottenValues> reply);
  }

  record Question(String server, int zone, long expression, long sinceUs) {}

  /** A page may end only if no reply is awaited, and no server holds it. */
  record Hold(boolean isAwaited, SortedSet<String> servers) {
    boolean keepsPage() {
      return isAwaited || !servers.isEmpty();
    }
  }

  /** Of the servers that no page names, only so many of the latest are remembered. */
  private static final int MAX_UNNAMED = 200;

  /** If more members than these are missing, they are not looked through. */
  private static final int MAX_LISTED = 2_000;

  private static final int REQUESTS_PER_BEAT = 500;

  private static final class Inquiry {
    long askedAtUs = Long.MIN_VALUE;
    long toldOfUs = Long.MIN_VALUE;
    ForgottenValues told = ForgottenValues.NONE;
  }

  /**
   * One pass through the members for one page, which begins once its condition fails. A sender that
   * is forgotten later was heard at that failure, so beats that are missed meanwhile do not matter.
   */
  private record Sweep(long blindAtUs, Iterator<String> unasked, Set<String> suspects) {}

  private final Agents agents;
  private final Runnable onReply;

  /** When each server was last missing, or may have been, while a page named it. */
  private final Map<String, Long> namedAtUs = new HashMap<>();

  /** When each server last said that it did not know its value, the latest last. */
  private final Map<String, Long> unknownAtUs = new LinkedHashMap<>();

  /** When each server was last missing as one that restarts is, the latest last. */
  private final Map<String, Long> restartedAtUs = new LinkedHashMap<>();

  private final Map<Question, Inquiry> inquiries = new HashMap<>();
  private long followedAtUs = Long.MIN_VALUE;
  private int requests;

  /** The latest instant up to which some server may have been missing unseen. */
  private long blindAtUs = Long.MIN_VALUE;

  private final Map<Labels, Sweep> sweeps = new HashMap<>(0);

  // These are of the last answer: its roster, who was silent or warming up, and who of those is
  // old.
  private Roster before = Roster.EMPTY;
  private Set<String> wereMissing = Set.of();
  private Set<String> restarting = Set.of();

  private boolean isNeeded;
  private long neededAtUs = Long.MIN_VALUE;

  ForgottenSenders(Agents agents, Runnable onReply) {
    this.agents = agents;
    this.onReply = onReply;
  }

  /** Takes each answer, with the alert's rows. */
  void follow(Query query, Answer answer, Collection<Page> rows, Catalog catalog) {
    long beatUs = catalog.settings().timetable().beatUs();
    long instantUs = answer.timestampUs();
    boolean hasMissedABeat = followedAtUs < instantUs - beatUs;
    if (followedAtUs != instantUs) {
      requests = 0;
    }
    followedAtUs = instantUs;
    MissingMembers missing = answer.result().coverage().missing();
    if (hasMissedABeat || answer.members() == 0 || missing.count() > MAX_LISTED) {
      blindAtUs = instantUs;
    }
    List<Page> open = new ArrayList<>(rows.size());
    for (Page row : rows) {
      if (row.isActive()) {
        open.add(row);
      }
    }
    forgetWhatEnded(open);
    if (open.isEmpty() || !isNeeded(query, catalog, CatalogTimes.PROFILE_WRITE_US)) {
      before = Roster.EMPTY;
      restarting = Set.of();
      wereMissing = Set.of();
      return;
    }
    followRestarts(missing, open, catalog.rosters().inForceAt(instantUs));
    if (missing.count() == 0 || missing.count() > MAX_LISTED) {
      return;
    }
    open.stream()
        .flatMap(row -> serversOf(row).stream())
        .filter(missing::mayInclude)
        .forEach(server -> namedAtUs.put(server, instantUs));
    restarting.forEach(server -> suspect(server, restartedAtUs));
    missing.living().stream()
        .filter(part -> part.reason() == Reason.VALUE_UNKNOWN)
        .flatMap(MissingMembers.Part::ids)
        .forEach(server -> suspect(server, unknownAtUs));
  }

  /** Most alerts have no senders, and following their missing members would cost each beat. */
  private boolean isNeeded(Query query, Catalog catalog, long trustedForUs) {
    if (neededAtUs < followedAtUs - trustedForUs || followedAtUs < neededAtUs) {
      boolean wasIdle = !isNeeded && neededAtUs != Long.MIN_VALUE;
      neededAtUs = followedAtUs;
      isNeeded = maySpanALoss(query) || PushedServers.mayAnyBe(query, catalog.profiles());
      blindAtUs = isNeeded && wasIdle ? followedAtUs : blindAtUs;
    }
    return isNeeded;
  }

  /** An agent is also asked whether a partial window has lost samples, which no rate's does. */
  private static boolean maySpanALoss(Query query) {
    return query.expression().terms().stream()
        .flatMap(term -> term.expression().parts().stream())
        .anyMatch(
            part ->
                part instanceof WindowCall call
                    && call.selector().allowsPartial()
                    && call.function() != WindowCall.Function.RATE
                    && call.function() != WindowCall.Function.INCREASE);
  }

  private void suspect(String server, Map<String, Long> latest) {
    latest.remove(server);
    latest.put(server, followedAtUs);
    if (latest.size() > MAX_UNNAMED) {
      blindAtUs =
          Math.max(blindAtUs, requireNonNull(latest.remove(latest.keySet().iterator().next())));
    }
  }

  /**
   * A sender may die as its agent restarts, and the server is then only silent or warming up. So is
   * a new server, which had no sender to lose.
   */
  private void followRestarts(MissingMembers missing, List<Page> open, @Nullable Roster roster) {
    Set<String> absent = new HashSet<>();
    Set<String> found = new TreeSet<>();
    if (missing.count() > 0
        && missing.count() <= MAX_LISTED
        && open.stream().anyMatch(row -> serversOf(row).isEmpty())) {
      for (MissingMembers.Part part : missing.parts()) {
        if (part.hasLapsed() || part.reason() == Reason.WARMING_UP) {
          Zone earlier = before.zone(part.zone().number());
          for (String server : part.ids().toList()) {
            absent.add(server);
            if (wereMissing.contains(server)
                ? restarting.contains(server)
                : earlier != null && earlier.positionOf(server) >= 0) {
              found.add(server);
            }
          }
        }
      }
    }
    wereMissing = absent;
    restarting = found;
    before = requireNonNullElse(roster, before);
  }

  /** Takes an active row that the latest answer would end, and asks what it must. */
  Hold holdOn(Page row, Finding found, Catalog catalog) {
    Silence evidence = found.evidence();
    if (evidence == null || !(isNeeded || isNeeded(evidence.query(), catalog, 0))) {
      return new Hold(false, new TreeSet<>());
    }
    Map<String, Long> suspects = suspectsOf(row);
    Sweep sweep = null;
    if (row.sinceUs() < blindAtUs) {
      sweep = serversOf(row).isEmpty() ? advanceSweep(row, evidence, catalog) : null;
      long atUs = sweep == null ? blindAtUs : sweep.blindAtUs();
      (sweep == null ? serversOf(row) : sweep.suspects())
          .stream()
              .filter(server -> !row.excused().contains(server))
              .forEach(server -> suspects.merge(server, atUs, Math::max));
    }
    List<List<Witnesses>> terms = suspects.isEmpty() ? List.of() : evidence.witnessesWithLenders();
    SortedSet<String> holding = new TreeSet<>();
    if (terms.isEmpty()) {
      return new Hold(suspects.isEmpty() && sweep != null && sweep.unasked().hasNext(), holding);
    }
    List<Witnesses> own = terms.stream().map(all -> all.get(0)).toList();
    Replayer replayer = new Replayer(evidence.query(), own, evidence.picks());
    boolean isAwaited = sweep != null && sweep.unasked().hasNext();
    Set<String> unsettled = new HashSet<>();
    List<Runnable> renewals = new ArrayList<>();
    boolean areUnknown = false;
    List<Map<String, Witnesses.Given>> added = new ArrayList<>();
    for (List<Witnesses> witnesses : terms) {
      Set<String> missing = evidence.terms().get(added.size()).missingMembers().sources();
      Map<String, Witnesses.Given> ofTerm = new TreeMap<>();
      added.add(ofTerm);
      for (String server : suspects.keySet()) {
        Zone zone = catalog.rosters().homeOf(server);
        Witnesses term = zone == null ? null : witnessesOf(witnesses, zone.number(), server);
        if (zone == null || term == null) {
          continue;
        }
        Member member = requireNonNull(memberOf(term, zone.number(), server));
        List<ForgottenValues> told = new ArrayList<>();
        for (Witnesses.Topic topic : term.topicsOf(member)) {
          if (topic.gauge().isEmpty()) {
            Question question =
                new Question(server, zone.number(), topic.expression(), row.sinceUs());
            Inquiry inquiry = inquiries.computeIfAbsent(question, first -> new Inquiry());
            // A server that is missing counts as it last reported, and as it last replied.
            boolean isStale = inquiry.toldOfUs < requireNonNull(suspects.get(server));
            if (isStale || !inquiry.told.isNone()) {
              unsettled.add(server);
            }
            if (!missing.contains(server) && isStale) {
              ask(question, inquiry);
              isAwaited = true;
            } else if (!missing.contains(server) && !inquiry.told.isNone()) {
              renewals.add(() -> ask(question, inquiry));
            }
            boolean isAnothers =
                serversOf(row).isEmpty() && rulesOut(server, inquiry.told, row, replayer.query());
            told.add(isAnothers ? ForgottenValues.NONE : inquiry.told);
          }
        }
        if (!told.stream().allMatch(ForgottenValues::isNone)) {
          Witnesses.Given given =
              told.stream().anyMatch(ForgottenValues::areUnknown)
                  ? null
                  : term.read(member, told.stream().map(ForgottenValues::values).toList());
          holding.add(server);
          areUnknown |= given == null;
          ofTerm.compute(server, (same, none) -> given);
        }
      }
    }
    if (sweep != null) {
      sweep.suspects().retainAll(unsettled);
    }
    if (sweep == null || !sweep.unasked().hasNext()) {
      renewals.forEach(Runnable::run);
    }
    if (!holding.isEmpty() && !areUnknown) {
      List<UnseenBeat.Heard> heard = evidence.terms().stream().map(UnseenBeat.Heard::of).toList();
      Predicate<List<Map<String, Witnesses.Given>>> holds =
          some ->
              replayer.conditionAt(followedAtUs, heard, some).apply(found.series()) != Truth.FALSE;
      if (!holds.test(added)) {
        holding.clear();
      } else if (holding.size() > 1 && !isAwaited) {
        // A page has room for few names, which the servers whose senders were well must not take.
        List<String> enough =
            holding.stream().filter(server -> holds.test(onlyOf(server, added))).toList();
        holding.removeIf(server -> !enough.isEmpty() && !enough.contains(server));
      }
    }
    return new Hold(isAwaited, holding);
  }

  private static List<Map<String, Witnesses.Given>> onlyOf(
      String server, List<Map<String, Witnesses.Given>> byTerm) {
    return byTerm.stream()
        .map(
            all ->
                all.containsKey(server)
                    ? Map.of(server, all.get(server))
                    : Map.<String, Witnesses.Given>of())
        .toList();
  }

  /** Takes an active row whose condition holds, so that its sender may yet die unseen. */
  void onHolding(Page row) {
    if (!sweeps.isEmpty()) {
      sweeps.computeIfPresent(
          row.labels(), (same, sweep) -> sweep.blindAtUs() < blindAtUs ? null : sweep);
    }
  }

  /** Adds as many members to a page's suspects as may still be asked at this beat. */
  private Sweep advanceSweep(Page row, Silence evidence, Catalog catalog) {
    Sweep sweep =
        sweeps.computeIfAbsent(
            row.labels(),
            first ->
                new Sweep(
                    blindAtUs,
                    PushedServers.among(evidence, catalog.profiles()).iterator(),
                    new HashSet<>()));
    for (int room = REQUESTS_PER_BEAT - requests; room > 0 && sweep.unasked().hasNext(); ) {
      String server = sweep.unasked().next();
      room -= !row.excused().contains(server) && sweep.suspects().add(server) ? 1 : 0;
    }
    return sweep;
  }

  /**
   * Returns whether a reply has no bearing on a page that names nobody. A server that has only
   * restarted holds it just for a lost sender that may have been of its group.
   */
  private boolean rulesOut(String server, ForgottenValues told, Page row, Query query) {
    if (told.equals(ForgottenValues.UNKNOWN)) {
      return !unknownAtUs.containsKey(server);
    }
    return row.group().entrySet().stream()
        .filter(label -> !query.expression().replacedLabels().contains(label.getKey()))
        .anyMatch(label -> told.rulesOut(label.getKey(), label.getValue()));
  }

  private void forgetWhatEnded(List<Page> open) {
    if (!sweeps.isEmpty()) {
      sweeps.keySet().retainAll(open.stream().map(Page::labels).collect(toSet()));
    }
    if (namedAtUs.isEmpty()
        && unknownAtUs.isEmpty()
        && restartedAtUs.isEmpty()
        && inquiries.isEmpty()) {
      return;
    }
    NavigableSet<Long> openedAtUs =
        open.stream().map(Page::sinceUs).collect(toCollection(TreeSet::new));
    namedAtUs.values().removeIf(atUs -> openedAtUs.floor(atUs) == null);
    unknownAtUs.values().removeIf(atUs -> openedAtUs.floor(atUs) == null);
    restartedAtUs.values().removeIf(atUs -> openedAtUs.floor(atUs) == null);
    inquiries.keySet().removeIf(question -> !openedAtUs.contains(question.sinceUs()));
    if (namedAtUs.size()
        > MAX_UNNAMED + open.stream().mapToInt(row -> serversOf(row).size()).sum()) {
      namedAtUs
          .keySet()
          .retainAll(open.stream().flatMap(row -> serversOf(row).stream()).collect(toSet()));
    }
  }

  private static List<String> serversOf(Page row) {
    String own = row.labels().get(Schema.INSTANCE);
    return own.isEmpty() ? row.servers() : List.of(own);
  }

  /** Returns the servers that a row must ask, with when each was last missing. */
  private Map<String, Long> suspectsOf(Page row) {
    Map<String, Long> suspects = new TreeMap<>();
    String own = row.labels().get(Schema.INSTANCE);
    if (own.isEmpty()) {
      suspects.putAll(unknownAtUs);
      restartedAtUs.forEach((server, atUs) -> suspects.merge(server, atUs, Math::max));
      if (!row.servers().isEmpty()) {
        suspects.keySet().retainAll(row.servers());
        // A server is no longer named once it is heard without its sender, if others are at fault.
        namedAtUs.forEach((server, atUs) -> suspects.merge(server, atUs, Math::max));
      }
    } else if (namedAtUs.containsKey(own)) {
      suspects.put(own, namedAtUs.get(own));
    }
    suspects
        .entrySet()
        .removeIf(it -> it.getValue() < row.sinceUs() || row.excused().contains(it.getKey()));
    return suspects;
  }

  private static @Nullable Witnesses witnessesOf(List<Witnesses> some, int zone, String server) {
    return some.stream().filter(it -> memberOf(it, zone, server) != null).findAny().orElse(null);
  }

  static @Nullable Member memberOf(Witnesses term, int zone, String server) {
    MemberSet.Slice slice = term.members().slice(zone);
    int position = slice == null ? -1 : slice.zone().positionOf(server);
    return slice != null && position >= 0 && slice.positions().contains(position)
        ? slice.zone().member(position)
        : null;
  }

  private void ask(Question question, Inquiry inquiry) {
    long atUs = followedAtUs;
    if (inquiry.askedAtUs == atUs || requests++ >= REQUESTS_PER_BEAT) {
      return;
    }
    inquiry.askedAtUs = atUs;
    agents.ask(
        question,
        atUs,
        told -> {
          if (atUs > inquiry.toldOfUs) {
            inquiry.toldOfUs = atUs;
            inquiry.told = told;
            onReply.run();
          }
        });
  }
}
