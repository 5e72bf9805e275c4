package io.leeway.server.http.catalog;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.leeway.catalog.state.Converter;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.OutlierMarks;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.roster.Member;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * Passes a backup of format 1, which protocol versions 1 to 6 wrote, through the {@link Converter}.
 */
final class OldBackup {
  static final int FORMAT = 1;

  record Episode(
      @JsonSetter(contentNulls = Nulls.FAIL) SortedMap<String, String> labels,
      long firedUs,
      @JsonSetter(contentNulls = Nulls.FAIL) Map<String, List<String>> excused,
      boolean omitsExcused) {
    Page pageOf(SortedMap<String, String> group) {
      List<String> ids =
          excused.values().stream().flatMap(List::stream).filter(Objects::nonNull).toList();
      return Page.none(group).opened(firedUs, Excused.of(ids), 0);
    }
  }

  record Overflow(Episode episode, List<String> by, String slots) {}

  /** One query's open episodes. */
  record Episodes(
      String query,
      String owner,
      @JsonSetter(contentNulls = Nulls.FAIL) List<Episode> groups,
      @JsonSetter(contentNulls = Nulls.FAIL) List<Overflow> overflows) {
    SavedPages pages(SavedPages.Lists lists) {
      return SavedPages.of(
          query,
          owner,
          Stream.concat(
                  groups.stream().map(open -> open.pageOf(Converter.groupOf(open.labels()))),
                  overflows.stream().map(all -> all.episode().pageOf(Page.OVERFLOW)))
              .toList(),
          lists);
    }
  }

  private OldBackup() {}

  /** Gives a backup that has just been read the contents that it would have today. */
  static void convert(Backup backup) {
    backup.mayLackRecords = backup.outliers.isEmpty() && backup.episodes.isEmpty();
    backup.queries =
        backup.queries.stream()
            .filter(saved -> !saved.owner().equals(StandingQuery.RANKING_OWNER))
            .map(OldBackup::queryOf)
            .toList();
    SavedPages.Lists lists = new SavedPages.Lists();
    backup.pages =
        backup.mayLackRecords
            ? backup.queries.stream()
                .map(saved -> presumedPagesOf(saved, lists))
                .filter(saved -> !saved.groups().isEmpty())
                .toList()
            : backup.episodes.stream().map(open -> open.pages(lists)).toList();
    backup.excused = lists.saved();
    backup.episodes = List.of();
    backup.zones =
        backup.zones.stream()
            .map(zone -> new Backup.SavedZone(zone.name(), sourcesOf(zone.sources())))
            .toList();
    backup.maintenance =
        backup.maintenance.stream()
            .map(window -> window.withSources(Converter.idsOf(window.sources())))
            .toList();
    backup.outliers =
        backup.outliers.stream()
            .map(saved -> new OutlierMarks.Saved(Converter.idsOf(saved.sources()), saved.marks()))
            .toList();
  }

  private static SavedPages presumedPagesOf(Backup.SavedQuery saved, SavedPages.Lists lists) {
    return SavedPages.of(
        saved.id(), saved.owner(), Converter.presumedPagesOf(saved.standing().query()), lists);
  }

  private static List<Backup.SavedSource> sourcesOf(List<Backup.SavedSource> sources) {
    return sources.stream()
        .flatMap(
            source ->
                Converter.idsOf(List.of(source.id)).stream()
                    .map(id -> renamed(source.member(), id)))
        .toList();
  }

  private static Backup.SavedSource renamed(Member member, String id) {
    return new Backup.SavedSource(
        new Member(id, member.labels(), member.limits(), member.metrics(), member.salt()));
  }

  private static Backup.SavedQuery queryOf(Backup.SavedQuery saved) {
    return new Backup.SavedQuery(
        saved.id(),
        Converter.queryOf(saved.query()).storedText(),
        saved.revision(),
        saved.owner(),
        saved.labels(),
        saved.annotations(),
        saved.changedBy());
  }
}
