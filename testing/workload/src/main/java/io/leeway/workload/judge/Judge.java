package io.leeway.workload.judge;

import io.leeway.workload.Workload;
import io.leeway.workload.record.Applied;
import io.leeway.workload.record.CatalogRow;
import io.leeway.workload.record.NoticeRow;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Judges the record of a run. */
public final class Judge {
  private Judge() {}

  /**
   * Checks every promise, and measures the run.
   *
   * @throws IOException if the record is incomplete or contradicts its workload
   */
  public static Verdict judge(Workload workload, RecordFolder record) throws IOException {
    return judge(workload, record, Optional.of(record.catalog().read()));
  }

  /** Checks every promise but that the final list of queries reflects each write. */
  public static Verdict judgeWithoutFinalList(Workload workload, RecordFolder record)
      throws IOException {
    return judge(workload, record, Optional.empty());
  }

  private static Verdict judge(
      Workload workload, RecordFolder record, Optional<List<CatalogRow>> finalList)
      throws IOException {
    Offences offences = new Offences();
    History history = new History(workload, record, offences);
    Applied applied = record.openApplied(workload.outline().steps(), workload.fleet().size());
    Truth truth = new Truth(workload, applied, history.run);
    long[] worstLagsUs = truth.worstLagsUs();
    List<NoticeRow> notices = record.notices().read();

    SeriesFigures series = null;
    if (workload.exporters().isPresent()) {
      SeriesContainment.check(history, truth, offences);
      series = SeriesFigures.of(history);
    } else {
      new Containment(history, truth, offences).checkAnswers();
    }
    new Notices(history, truth, offences).check(notices);
    Widths.check(history, offences);
    Leases.check(history, offences);
    Durability.checkRevisions(history, offences);
    finalList.ifPresent(rows -> Durability.checkFinalList(history, rows, offences));
    for (QueryHistory query : history.queries.values()) {
      query.streams().forEach(stream -> checkOrder(stream, offences));
    }

    Measurer measurer = new Measurer(history, new TrafficCurve(record.traffic().read()));
    return new Verdict(
        workload.outline().name(),
        offences.counts(),
        offences.examples(),
        measurer.figures(
            notices.size(),
            Tracking.measure(history, truth, record.estimates().read()),
            worstLagsUs),
        series);
  }

  private static void checkOrder(List<ReceivedAnswer> stream, Offences offences) {
    long previousUs = ReceivedAnswer.NONE;
    for (ReceivedAnswer answer : stream) {
      if (answer.timestampUs() != ReceivedAnswer.NONE) {
        if (answer.timestampUs() < previousUs) {
          offences.add(Offence.ORDER, answer, "it follows one stamped " + previousUs);
        }
        previousUs = answer.timestampUs();
      }
    }
  }
}
