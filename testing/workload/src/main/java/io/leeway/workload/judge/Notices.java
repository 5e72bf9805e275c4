package io.leeway.workload.judge;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Expression;
import io.leeway.workload.record.NoticeRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** The promise that every notice has a witness: a member that reached its level during its span. */
record Notices(History history, Truth truth, Offences offences) {
  /** One spike brings notices to many queries, so the latest witnesses are asked first. */
  private static final int LATEST_WITNESSES = 100;

  private record Subject(Cohort members, String metric, Aggregate aggregate) {}

  void check(List<NoticeRow> notices) {
    Map<Subject, List<NoticeRow>> bySubject = new HashMap<>();
    for (NoticeRow notice : notices) {
      QueryHistory query = history.queries.get(notice.query());
      if (query != null && query.question instanceof Expression asked) {
        bySubject
            .computeIfAbsent(
                new Subject(query.members, asked.metric(), asked.aggregate()),
                first -> new ArrayList<>())
            .add(notice);
      } else {
        complain(notice);
      }
    }
    List.copyOf(bySubject.entrySet()).parallelStream()
        .forEach(entry -> check(entry.getKey(), entry.getValue()));
  }

  private void check(Subject subject, List<NoticeRow> notices) {
    notices.sort(Comparator.comparingLong(NoticeRow::untilUs));
    Deque<Integer> witnesses = new ArrayDeque<>();
    for (NoticeRow notice : notices) {
      Span span = new Span(notice.fromUs(), notice.untilUs() + 1);
      Predicate<Tenure> wasRunning = run -> run.running().within(span).lengthUs() > 0;
      IntPredicate isWitness = source -> reached(source, subject, notice);
      if (witnesses.stream()
          .limit(LATEST_WITNESSES)
          .noneMatch(
              source -> subject.members().has(source, wasRunning) && isWitness.test(source))) {
        subject
            .members()
            .sources(wasRunning)
            .filter(isWitness)
            .findFirst()
            .ifPresentOrElse(witnesses::push, () -> complain(notice));
      }
    }
  }

  private boolean reached(int source, Subject subject, NoticeRow notice) {
    int metric = history.workload.outline().metricIndex(subject.metric());
    int newest = truth.newestStep(source, notice.untilUs());
    for (int step = Math.max(0, truth.oldestStep(source, notice.fromUs()));
        step <= newest;
        step++) {
      double value = history.workload.values().get(step, source, metric);
      if ((subject.aggregate() == Aggregate.MAX && notice.lo() != null && value >= notice.lo())
          || (subject.aggregate() == Aggregate.MIN
              && notice.hi() != null
              && value <= notice.hi())) {
        return true;
      }
    }
    return false;
  }

  private void complain(NoticeRow notice) {
    offences.add(Offence.FALSE_NOTICE, notice, "no member went that far");
  }
}
