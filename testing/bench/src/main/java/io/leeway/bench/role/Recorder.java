package io.leeway.bench.role;

import io.leeway.bench.fleet.Timeline;
import io.leeway.client.Answer;
import io.leeway.client.Estimate;
import io.leeway.client.Interval;
import io.leeway.client.Notice;
import io.leeway.client.Result;
import io.leeway.client.WatchListener;
import io.leeway.workload.Workload;
import io.leeway.workload.ZoneSites;
import io.leeway.workload.files.JsonLines;
import io.leeway.workload.record.AnswerDetails;
import io.leeway.workload.record.AnswerDetails.Leader;
import io.leeway.workload.record.AnswerRow;
import io.leeway.workload.record.Ends;
import io.leeway.workload.record.EstimateRow;
import io.leeway.workload.record.Headcount;
import io.leeway.workload.record.NoticeRow;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Writes down what clients receive. A listener only notes the time, and another thread does the
 * writing, so that a slow disk does not pass for a slow answer.
 */
final class Recorder {
  /** Many beats' worth of answers. If it fills, listeners wait: nothing is left out. */
  private static final int BACKLOG = 500_000;

  private static final long IDLE_MS = 100;

  private final BlockingQueue<Record> backlog = new ArrayBlockingQueue<>(BACKLOG);

  /** Set when the writing has ended. Clients may go on receiving while a put is still retried. */
  private volatile boolean isOver;

  private final boolean keepsDetails;
  private final ZoneSites sites;

  Recorder(Workload workload, ZoneSites sites) {
    this.sites = sites;
    this.keepsDetails = workload.exporters().isPresent();
  }

  WatchListener listenerFor(int client) {
    return new WatchListener() {
      @Override
      public void onAnswer(Answer answer) {
        note(
            AnswerRow.of(
                client,
                answer.query(),
                answer.revision(),
                Timeline.nowUs(),
                answer.timestampUs(),
                detailsOf(answer),
                keepsDetails));
      }

      @Override
      public void onEstimate(Estimate estimate) {
        note(new EstimateRow(client, estimate.query(), Timeline.nowUs(), estimate.value()));
      }

      @Override
      public void onNotice(Notice notice) {
        note(
            new NoticeRow(
                client,
                notice.query(),
                Timeline.nowUs(),
                notice.fromUs(),
                notice.untilUs(),
                notice.lo(),
                notice.hi()));
      }
    };
  }

  /** Blocks until all that was received by the given time has been written. */
  void write(RecordFolder part, long untilUs) throws IOException, InterruptedException {
    try (JsonLines.Writer<AnswerRow> answers = part.answers().writer();
        JsonLines.Writer<NoticeRow> notices = part.notices().writer();
        JsonLines.Writer<EstimateRow> estimates = part.estimates().writer()) {
      while (Timeline.nowUs() < untilUs || !backlog.isEmpty()) {
        // Sleeps and then drains the queue, so that no listener spends time on waking this thread.
        Thread.sleep(IDLE_MS);
        for (Record row = backlog.poll(); row != null; row = backlog.poll()) {
          if (row instanceof AnswerRow answer) {
            answers.add(answer);
          } else if (row instanceof NoticeRow notice) {
            notices.add(notice);
          } else if (row instanceof EstimateRow estimate) {
            estimates.add(estimate);
          }
        }
      }
    } finally {
      isOver = true;
    }
  }

  private AnswerDetails detailsOf(Answer answer) {
    return detailsOf(
        answer,
        Map.of(),
        sites.of(answer.unheardZones()),
        answer.groups().stream()
            .map(it -> detailsOf(it, it.labels(), List.of(), List.of()))
            .toList());
  }

  private static AnswerDetails detailsOf(
      Result result,
      Map<String, String> labels,
      List<String> unheardSites,
      List<AnswerDetails> groups) {

    return new AnswerDetails(
        labels,
        AnswerRow.Status.valueOf(result.status().name()),
        result.lo(),
        result.hi(),
        new Headcount(
            result.members(),
            result.missing(),
            result.missingSources(),
            endsOf(result.reported()),
            result.actOn() != null,
            "catalog_unconfirmed".equals(result.reason()),
            unheardSites),
        endsOf(result.bucket()),
        result.reason(),
        Objects.toString(result.alert(), null),
        Objects.toString(result.alertOn(), null),
        result.ranking().stream()
            .map(
                it ->
                    new Leader(
                        it.source(),
                        it.lo(),
                        it.hi(),
                        endsOf(it.reported()),
                        it.bestRank(),
                        it.worstRank()))
            .toList(),
        groups);
  }

  private static @Nullable Ends endsOf(@Nullable Interval interval) {
    return interval == null ? null : new Ends(interval.lo(), interval.hi());
  }

  private void note(Record row) {
    if (isOver) {
      return;
    }
    try {
      backlog.put(row);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
