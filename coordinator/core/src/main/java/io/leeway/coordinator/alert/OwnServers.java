package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.OptionalLong;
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
  private final Expression expression;
  private final boolean listsMissingServers;
  private final boolean hasAWait;
  private final Answer answer;
  private final Catalog catalog;
  private final @Nullable UnlistedSeries series;
  private @Nullable Set<Labels> unlisted;

  OwnServers(Query query, Answer answer, Catalog catalog, @Nullable UnlistedSeries series) {
    this.expression = query.expression();
    this.listsMissingServers = requireNonNull(query.alert()).countsSilence();
    this.hasAWait = query.alert().forUs() > 0;
    this.answer = answer;
    this.catalog = catalog;
    this.series = series;
  }

  /** Returns an instant at which an active row's own server showed that its group did not exist. */
  OptionalLong endOf(Page row) {
    OptionalLong now = OptionalLong.of(answer.timestampUs());
    String server = row.group().getOrDefault(Schema.INSTANCE, "");
    if (!row.isActive()
        || server.isEmpty()
        || expression.replacedLabels().contains(Schema.INSTANCE)) {
      return OptionalLong.empty();
    }
    Roster roster = catalog.rosters().inForceAt(answer.timestampUs());
    if (roster == null) {
      return OptionalLong.empty();
    } else if (answer.result().coverage().missing().sources().contains(server)) {
      if ((listsMissingServers || isUnlisted(row)) && isOnlyExpected(server, roster)) {
        return now;
      }
      return series == null ? OptionalLong.empty() : series.recoveryOfMissing(row, server);
    } else if (!isUnlisted(row)) {
      return OptionalLong.empty();
    }
    Zone zone = Absentees.zoneOf(server, roster, catalog);
    if (zone == null || zone.maintenance().containsKey(server)) {
      return now;
    }
    return series == null ? OptionalLong.empty() : series.recoveryOf(row, zone, answer, catalog);
  }

  /**
   * Returns whether a page was opened by a turn, and its server is missing. That server's last
   * report may be from before its series overflowed, so it is no evidence that the page may end.
   */
  boolean outlastsLastReport(Page row) {
    return row.isActive()
        && row.value() != null
        && answer
            .result()
            .coverage()
            .missing()
            .sources()
            .contains(row.labels().get(Schema.INSTANCE));
  }

  /**
   * Returns whether an alert without a wait fires of series that no report could list, as it does
   * once some page stands for them.
   */
  boolean firesUnlisted(Result rest) {
    return series != null
        && series.supposed() == null
        && !hasAWait
        && rest.coverage().missing().living().stream().anyMatch(MissingMembers.Part::overflow)
        && catalog.pages().of(answer.query()).values().stream()
            .anyMatch(row -> row.phase() == Page.Phase.OPEN);
  }

  /** A server that has had a page, and is now known only from the inventory, has been retired. */
  private boolean isOnlyExpected(String server, Roster roster) {
    Zone latest = catalog.rosters().homeOf(server);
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
}
