package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.evidence.LastReportStore;
import io.leeway.coordinator.evidence.Subjects;
import io.leeway.link.evidence.LastReport;
import io.leeway.link.evidence.LastValue;
import io.leeway.model.formula.Labels;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.profile.ProfileView;
import io.leeway.model.profile.SoughtSeries;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.time.AnswerTimes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the targets that silent servers had, for an alert {@code up == 0 ... or silent}. Each is
 * given a waiting row, and from then on counts as down for as long as its server is silent.
 */
final class SilentTargets {
  /**
   * What one answer leaves to be done.
   *
   * @param withoutRows the targets that have no row yet
   * @param areAllJudged whether each silent server's targets are known, and the answer has them
   */
  record Found(List<Labels> withoutRows, boolean areAllJudged) {
    static final Found NOTHING = new Found(List.of(), true);
  }

  private static final int MAX_ASKED_AT_ONCE = 1_000;

  private final LastReportStore lastReports;
  private final Map<String, List<Labels>> byServer = new HashMap<>();
  private final Map<String, Long> askedSinceUs = new HashMap<>();

  SilentTargets(LastReportStore lastReports) {
    this.lastReports = lastReports;
  }

  Found find(Query query, Answer answer, Map<Labels, Page> rows, ProfileView profiles) {
    MissingMembers missing = answer.result().coverage().missing();
    Map<String, Zone> silent = Silence.silentAmong(missing);
    forgetAllBut(missing);
    if (silent.isEmpty() && askedSinceUs.isEmpty()) {
      return Found.NOTHING;
    }
    Set<String> withRows =
        rows.keySet().stream()
            .filter(row -> Liveness.maySelect(query, row))
            .map(row -> row.get(Schema.INSTANCE))
            .collect(Collectors.toSet());
    Term term = Liveness.targetsOf(query);
    Subjects subjects = new Subjects(term);
    List<String> sought =
        silent.keySet().stream()
            .filter(id -> !byServer.containsKey(id))
            .limit(MAX_ASKED_AT_ONCE)
            .toList();
    for (String id : sought) {
      Zone zone = requireNonNull(silent.get(id));
      LastReport report = lastReports.latestOf(zone.number(), id);
      LastValue last = report == null ? null : report.valueOf(subjects.questionIn(zone).key());
      long waitedUs =
          answer.timestampUs() - askedSinceUs.merge(id, answer.timestampUs(), Math::min);
      boolean isSettled = waitedUs > AnswerTimes.LAST_REPORT_US;
      List<Labels> jobs = jobsOf(zone.member(zone.positionOf(id)), profiles.of(zone).of(id), term);
      if (last != null && !last.isNothing()) {
        byServer.put(id, last.values().stream().map(up -> labelsOf(term, id, up.key())).toList());
      } else if ((isSettled || (report != null && !report.isPending())) && jobs != null) {
        byServer.put(id, jobs);
      } else if (isSettled && withRows.contains(id)) {
        byServer.put(id, List.of());
      } else if (isSettled && isSurelyMeant(zone.member(zone.positionOf(id)), term)) {
        byServer.put(id, List.of(labelsOf(term, id, Key.NONE)));
      }
    }
    List<Labels> withoutRows = new ArrayList<>();
    byServer.values().forEach(withoutRows::addAll);
    // An answer that was made before a target's row was written says nothing of that target.
    Set<Labels> judged =
        Stream.concat(answer.groups().stream(), answer.unlisted().gone().stream())
            .map(group -> Labels.of(group.labels()))
            .collect(Collectors.toCollection(TreeSet::new));
    boolean areAllJudged =
        byServer.keySet().containsAll(silent.keySet())
            && byServer.size() == askedSinceUs.size()
            && judged.containsAll(withoutRows);
    withoutRows.removeIf(
        target -> rows.containsKey(target) || !silent.containsKey(target.get(Schema.INSTANCE)));
    return new Found(withoutRows, areAllJudged);
  }

  /** A relay that has just taken over still awaits a dead server, and knows none of its targets. */
  private void forgetAllBut(MissingMembers missing) {
    if (askedSinceUs.isEmpty()) {
      return;
    }
    Set<String> unheard =
        missing.parts().stream()
            .filter(MissingMembers.Part::isUnheard)
            .flatMap(MissingMembers.Part::ids)
            .collect(Collectors.toSet());
    byServer.keySet().retainAll(unheard);
    askedSinceUs.keySet().retainAll(unheard);
  }

  /** Returns the targets that a server's profile names, or null if it cannot tell them all. */
  private static @Nullable List<Labels> jobsOf(
      Member server, @Nullable ProfileRecord record, Term term) {
    if (record == null || !record.listed().isListed()) {
      return null;
    }
    SoughtSeries up = SoughtSeries.of(term);
    List<Job> jobs = record.listed().jobs().stream().filter(up::mayBeIn).toList();
    List<String> tested =
        Stream.concat(Stream.of(Job.LABEL), term.selector().matchers().stream().map(Matcher::label))
            .toList();
    return jobs.stream().allMatch(job -> job.labels().keySet().containsAll(server.lacking(tested)))
        ? jobs.stream()
            .map(job -> labelsOf(term, server.id(), term.keyOnServerOf(Labels.of(job.labels()))))
            .toList()
        : null;
  }

  /** Returns whether the server's own labels pass every test, whichever targets it had. */
  private static boolean isSurelyMeant(Member server, Term term) {
    return term.selector().matchers().stream()
        .allMatch(test -> !server.label(test.label()).isEmpty());
  }

  private static Labels labelsOf(Term term, String server, Key series) {
    return term.labelsOf(Key.of(server).followedBy(series).values());
  }
}
