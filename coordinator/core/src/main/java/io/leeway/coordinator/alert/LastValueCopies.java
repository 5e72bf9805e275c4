package io.leeway.coordinator.alert;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.evidence.Subjects;
import io.leeway.link.evidence.Recall;
import io.leeway.link.evidence.Recalled;
import io.leeway.model.query.Expression;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.Timetable;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the last values of a paging alert's dead members before their relay loses them.
 *
 * <p>Only a zone's owner does. All that is heard in the zone passes through it, so a server that it
 * has missed at every beat has given no coordinator a later value.
 */
final class LastValueCopies {
  /** One more is asked for at each beat, so servers that only reboot cost little. */
  private static final int MAX_SERVERS = 64;

  private static final int MAX_VALUES_PER_COPY = 100;

  private record Copy(int zone, Map<Recall.Item, Recalled.LastValue> values) {}

  private final Recalls recalls;
  private final Map<String, Copy> byServer = new HashMap<>();
  private long beatUs;
  private boolean hasAsked;

  LastValueCopies(Recalls recalls) {
    this.recalls = recalls;
  }

  /** Takes each answer while the alert has rows. */
  void follow(Expression expression, Answer answer, Catalog catalog) {
    Timetable timetable = catalog.settings().timetable();
    long instantUs = answer.timestampUs();
    if (instantUs > timetable.beatAfter(beatUs)) {
      clear();
    }
    List<MissingMembers.Part> unheard =
        answer.result().coverage().missing().parts().stream()
            .filter(part -> part.isUnheard() && recalls.isOwn(part.zone(), catalog.placement()))
            .toList();
    byServer
        .entrySet()
        .removeIf(
            copy ->
                unheard.stream()
                    .noneMatch(part -> has(part, copy.getValue().zone(), copy.getKey())));
    if (timetable.isBeat(instantUs) && instantUs != beatUs) {
      beatUs = instantUs;
      hasAsked = false;
    }
    if (!hasAsked) {
      copyOneOf(unheard, expression, answer, catalog.pages().of(answer.query()).values());
    }
  }

  void clear() {
    byServer.clear();
  }

  Recalled.@Nullable LastValue find(Recall.Item item) {
    Copy copy = byServer.get(item.server());
    return copy == null ? null : copy.values().get(item);
  }

  private static boolean has(MissingMembers.Part part, int zone, String server) {
    int position = part.zone().number() == zone ? part.zone().positionOf(server) : -1;
    return position >= 0 && part.sources().stream().anyMatch(other -> other == position);
  }

  private void copyOneOf(
      List<MissingMembers.Part> unheard,
      Expression expression,
      Answer answer,
      Collection<Page> rows) {
    List<Excused> lists =
        rows.stream().filter(Page::isActive).map(Page::excused).distinct().toList();
    if (lists.isEmpty() || byServer.size() >= MAX_SERVERS) {
      return;
    }
    for (MissingMembers.Part part : unheard) {
      for (int place = 0; part.hasLapsed() && place < part.sources().size(); place++) {
        String id = part.id(place);
        if (!byServer.containsKey(id) && !lists.stream().allMatch(list -> list.contains(id))) {
          hasAsked = true;
          copy(part.zone(), part.zone().member(part.sources().get(place)), expression, answer);
          return;
        }
      }
    }
  }

  private void copy(Zone zone, Member server, Expression expression, Answer answer) {
    Expression asked = expression.ofGroup(Grouping.groupOf(server, expression));
    List<Recall.Item> items =
        Stream.concat(asked.terms().stream(), asked.sharedTerms().stream())
            .distinct()
            .filter(server::isMemberOf)
            .map(term -> new Recall.Item(server.id(), new Subjects(term).questionIn(zone).key()))
            .toList();
    Copy copy = new Copy(zone.number(), new HashMap<>());
    Consumer<Optional<Recalled.LastValue>> keep =
        reply ->
            reply
                .filter(last -> last.count() > 0 && last.values().size() <= MAX_VALUES_PER_COPY)
                .ifPresent(last -> copy.values().put(last.item(), last));
    if (items.stream()
        .allMatch(
            item ->
                recalls.ask(
                    answer.query(),
                    answer.timestampUs(),
                    zone.number(),
                    item,
                    /* isSmall= */ false,
                    keep))) {
      byServer.put(server.id(), copy);
    }
  }
}
