package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.evidence.Subjects;
import io.leeway.link.evidence.Recall;
import io.leeway.link.evidence.Recalled;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.keyed.Key;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Ends the pages of single servers that one answer neither lists nor decides, as when its list is
 * cut short. The roster shows that such a server has left, and its own report that it has
 * recovered.
 */
final class OwnServers {
  /** If an alert has more rows than this, their servers take turns to be asked about. */
  private static final int ROWS_PER_TURN = 500;

  /** A turn is long enough for a page to close and to end. */
  private static final int BEATS_PER_TURN = 4;

  private final Expression expression;
  private final boolean listsMissingServers;
  private final Answer answer;
  private final Catalog catalog;
  private final Recalls recalls;
  private @Nullable Set<Labels> unlisted;
  private @Nullable Subjects subjects;

  OwnServers(Query query, Answer answer, Catalog catalog, Recalls recalls) {
    this.expression = query.expression();
    this.listsMissingServers = requireNonNull(query.alert()).countsSilence();
    this.answer = answer;
    this.catalog = catalog;
    this.recalls = recalls;
  }

  /**
   * Returns whether an active row's own server shows that its group does not exist at this instant.
   */
  boolean showsEndOf(Page row) {
    String server = row.group().getOrDefault(Schema.INSTANCE, "");
    if (!row.isActive()
        || server.isEmpty()
        || expression.replacedLabels().contains(Schema.INSTANCE)) {
      return false;
    }
    Roster roster = catalog.rosters().at(answer.timestampUs());
    if (roster == null) {
      return false;
    } else if (answer.result().coverage().missing().sources().contains(server)) {
      return (listsMissingServers || isUnlisted(row)) && isOnlyExpected(server, roster);
    } else if (!isUnlisted(row)) {
      return false;
    }
    Zone zone = Absentees.zoneOf(server, roster, catalog);
    return zone == null
        || zone.maintenance().containsKey(server)
        || hasRecovered(server, zone, row);
  }

  /** A server that has had a page, and is now known only from the inventory, has been retired. */
  private boolean isOnlyExpected(String server, Roster roster) {
    Zone latest = catalog.rosters().zoneOf(server);
    return latest != null
        && latest.isOfUnenrolled()
        && roster.versionOf(latest).positionOf(server) >= 0;
  }

  private boolean isUnlisted(Page row) {
    if (unlisted == null) {
      unlisted =
          answer.unlisted().gone().stream()
              .map(group -> Labels.of(group.labels()))
              .collect(Collectors.toCollection(TreeSet::new));
    }
    return unlisted.contains(row.labels());
  }

  private boolean hasRecovered(String server, Zone zone, Page row) {
    if (!(expression.formula() instanceof Formula.Leaf leaf)) {
      return false;
    }
    Term term = expression.terms().get(leaf.term());
    if (!(term.reduction() instanceof TopK) || expression.isGrouped() || !hasItsTurn(server)) {
      return false;
    }
    subjects = subjects == null ? new Subjects(term) : subjects;
    Recall.Item item = new Recall.Item(server, subjects.questionIn(zone).key());
    Recalled.LastValue given =
        recalls.find(answer.query(), answer.timestampUs(), zone.number(), item);
    if (given == null || given.instantUs() != answer.timestampUs()) {
      return false;
    } else if (Liveness.isOfLeases(term)) {
      return Liveness.valueOf(term.expression(), /* isHeard= */ true).isEmpty();
    }
    return given.values().size() < TopK.MAX_K
        && given.values().stream()
            .map(value -> term.labelsOf(Key.of(server).followedBy(value.key()).values()).toMap())
            .noneMatch(series -> mayBeOf(row, series));
  }

  private static boolean mayBeOf(Page row, Map<String, String> series) {
    return series.entrySet().stream()
        .allMatch(
            label ->
                row.group()
                    .getOrDefault(label.getKey(), label.getValue())
                    .equals(label.getValue()));
  }

  private boolean hasItsTurn(String server) {
    int turns = 1 + catalog.pages().of(answer.query()).size() / ROWS_PER_TURN;
    long turn = answer.timestampUs() / (BEATS_PER_TURN * catalog.settings().timetable().beatUs());
    return Math.floorMod(server.hashCode() + turn, turns) == 0;
  }
}
