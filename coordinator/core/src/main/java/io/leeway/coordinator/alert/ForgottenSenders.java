package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.answer.Witnesses;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.ForgottenValues;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one alert's pages open while their trouble is that of a sender which an agent has forgotten
 * for its silence. Answers leave such a sender out, so its agent is asked what it would add.
 *
 * <p>A server is missing from the alert before its agent forgets a sender. So only the servers that
 * have been missing since a page opened are asked, and only once that page would end. Most pages
 * have none. A page asks its own server, or else those that it names, or else all of them.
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

  private static final class Inquiry {
    long askedAtUs = Long.MIN_VALUE;
    long toldOfUs = Long.MIN_VALUE;
    ForgottenValues told = ForgottenValues.NONE;
  }

  private final Agents agents;
  private final Runnable onReply;

  /** When each server was last missing, or may have been, while a page named it. */
  private final Map<String, Long> namedAtUs = new HashMap<>();

  /** When each server last said that it did not know its value, the latest last. */
  private final Map<String, Long> unknownAtUs = new LinkedHashMap<>();

  private final Map<Question, Inquiry> inquiries = new HashMap<>();
  private long followedAtUs = Long.MIN_VALUE;

  ForgottenSenders(Agents agents, Runnable onReply) {
    this.agents = agents;
    this.onReply = onReply;
  }

  /** Takes each answer, with the alert's rows. */
  void follow(Answer answer, Collection<Page> rows, long beatUs) {
    long instantUs = answer.timestampUs();
    boolean hasMissedABeat = followedAtUs < instantUs - beatUs;
    followedAtUs = instantUs;
    List<Page> open = rows.isEmpty() ? List.of() : rows.stream().filter(Page::isActive).toList();
    forgetWhatEnded(open);
    if (open.isEmpty()) {
      return;
    }
    MissingMembers missing = answer.result().coverage().missing();
    boolean isAnyInDoubt = hasMissedABeat || answer.members() == 0 || missing.count() > MAX_LISTED;
    if (missing.count() == 0 && !isAnyInDoubt) {
      return;
    }
    open.stream()
        .flatMap(row -> serversOf(row).stream())
        .filter(server -> isAnyInDoubt || missing.mayInclude(server))
        .forEach(server -> namedAtUs.put(server, instantUs));
    missing.living().stream()
        .filter(part -> part.reason() == Reason.VALUE_UNKNOWN)
        .flatMap(MissingMembers.Part::ids)
        .limit(MAX_UNNAMED)
        .forEach(
            server -> {
              unknownAtUs.remove(server);
              unknownAtUs.put(server, instantUs);
            });
    unknownAtUs.keySet().removeIf(oldest -> unknownAtUs.size() > MAX_UNNAMED);
  }

  /** Takes an active row that the latest answer would end, and asks what it must. */
  Hold holdOn(Page row, Finding found, Catalog catalog) {
    Map<String, Long> suspects = suspectsOf(row);
    Silence evidence = suspects.isEmpty() ? null : found.evidence();
    Replayer replayer = evidence == null ? null : Replayer.of(evidence);
    SortedSet<String> holding = new TreeSet<>();
    if (evidence == null || replayer == null) {
      return new Hold(false, holding);
    }
    boolean isAwaited = false;
    boolean areUnknown = false;
    List<Map<String, Witnesses.Given>> added = new ArrayList<>();
    for (Witnesses term : replayer.terms()) {
      Set<String> missing = evidence.terms().get(added.size()).missingMembers().sources();
      Map<String, Witnesses.Given> ofTerm = new TreeMap<>();
      added.add(ofTerm);
      for (String server : suspects.keySet()) {
        Zone zone = catalog.rosters().zoneOf(server);
        Member member = zone == null ? null : memberOf(term, zone.number(), server);
        if (zone == null || member == null) {
          continue;
        }
        List<ForgottenValues> told = new ArrayList<>();
        for (Witnesses.Topic topic : term.topicsOf(member)) {
          if (topic.gauge().isEmpty()) {
            Question question =
                new Question(server, zone.number(), topic.expression(), row.sinceUs());
            Inquiry inquiry = inquiries.computeIfAbsent(question, first -> new Inquiry());
            // A server that is missing counts as it last reported, and as it last replied.
            boolean isStale = inquiry.toldOfUs < requireNonNull(suspects.get(server));
            if (!missing.contains(server) && (isStale || !inquiry.told.isNone())) {
              ask(question, inquiry);
              isAwaited |= isStale;
            }
            told.add(inquiry.told);
          }
        }
        if (!told.stream().allMatch(ForgottenValues::isNone)) {
          Witnesses.Given given =
              term.read(member, told.stream().map(ForgottenValues::values).toList());
          holding.add(server);
          areUnknown |= given == null || told.stream().anyMatch(ForgottenValues::areUnknown);
          ofTerm.compute(server, (same, none) -> given);
        }
      }
    }
    if (!holding.isEmpty() && !areUnknown) {
      List<UnseenBeat.Heard> heard = evidence.terms().stream().map(UnseenBeat.Heard::of).toList();
      if (replayer.conditionAt(followedAtUs, heard, added).apply(found.series()) == Truth.FALSE) {
        holding.clear();
      }
    }
    return new Hold(isAwaited, holding);
  }

  private void forgetWhatEnded(List<Page> open) {
    if (namedAtUs.isEmpty() && unknownAtUs.isEmpty() && inquiries.isEmpty()) {
      return;
    }
    NavigableSet<Long> openedAtUs =
        open.stream().map(Page::sinceUs).collect(toCollection(TreeSet::new));
    namedAtUs.values().removeIf(atUs -> openedAtUs.floor(atUs) == null);
    unknownAtUs.values().removeIf(atUs -> openedAtUs.floor(atUs) == null);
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

  private static @Nullable Member memberOf(Witnesses term, int zone, String server) {
    MemberSet.Slice slice = term.members().slice(zone);
    int position = slice == null ? -1 : slice.zone().positionOf(server);
    return slice != null && position >= 0 && slice.positions().contains(position)
        ? slice.zone().member(position)
        : null;
  }

  private void ask(Question question, Inquiry inquiry) {
    long atUs = followedAtUs;
    if (inquiry.askedAtUs == atUs) {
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
