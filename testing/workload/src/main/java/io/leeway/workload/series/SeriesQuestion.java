package io.leeway.workload.series;

import static io.leeway.workload.series.Rate.selecting;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.leeway.workload.Bound;
import io.leeway.workload.Question;
import io.leeway.workload.Selector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** The kinds of query about series. Each record shows the text that it stands for. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
@JsonSubTypes({
  @Type(SeriesQuestion.Percentage.class),
  @Type(SeriesQuestion.Latency.class),
  @Type(SeriesQuestion.TopCustomers.class),
  @Type(SeriesQuestion.MemoryAlert.class),
  @Type(SeriesQuestion.CustomerAlert.class),
  @Type(SeriesQuestion.FullFilesystems.class),
  @Type(SeriesQuestion.BitsDifference.class)
})
public sealed interface SeriesQuestion extends Question {
  /** The servers' labels by which its answers are grouped. */
  List<String> by();

  /** One rate as a percentage of another, such as failed requests of all. */
  record Percentage(Selector selector, List<String> by, Rate part, Rate whole)
      implements SeriesQuestion {
    @Override
    public String text(Bound bound) {
      return "%s / %s * 100 %s"
          .formatted(sum(by, part, selector), sum(by, whole, selector), bound.text());
    }

    @Override
    public long windowUs() {
      return Math.max(part.windowUs(), whole.windowUs());
    }
  }

  /** A quantile of a classic or an exponential histogram. */
  record Latency(Selector selector, List<String> by, double q, Rate buckets)
      implements SeriesQuestion {
    @Override
    public String text(Bound bound) {
      List<String> kept = new ArrayList<>(by);
      if (buckets.metric() == MetricName.REQUEST_DURATION) {
        kept.add(0, "le");
      }
      return "histogram_quantile(%s, %s) %s"
          .formatted(q, sum(kept, buckets, selector), bound.text());
    }

    @Override
    public long windowUs() {
      return buckets.windowUs();
    }
  }

  /** The customers with the highest rates. */
  record TopCustomers(Selector selector, int k, Rate rate) implements SeriesQuestion {

    @Override
    public List<String> by() {
      return List.of();
    }

    @Override
    public String text(Bound bound) {
      return "topk(%d, %s) %s"
          .formatted(k, sum(List.of(Customers.LABEL), rate, selector), bound.text());
    }

    @Override
    public long windowUs() {
      return rate.windowUs();
    }
  }

  /** Whether a value has stayed over a threshold. */
  sealed interface Alert extends SeriesQuestion {
    double threshold();

    int forSeconds();

    /** Returns the bound that an alert has when its text gives none. */
    default Bound defaultBound() {
      return new Bound(0.05 * threshold(), 0.05);
    }
  }

  /** Whether the bytes sent for one customer have stayed over a rate. */
  record CustomerAlert(
      Selector selector, String customer, int seconds, double threshold, int forSeconds)
      implements Alert {
    @Override
    public List<String> by() {
      return List.of();
    }

    @Override
    public String text(Bound bound) {
      Matcher own = new Matcher(Customers.LABEL, "=", customer);
      return sum(by(), new Rate(MetricName.BYTES_SENT, List.of(own), seconds), selector)
          + condition(this, bound);
    }

    @Override
    public long windowUs() {
      return seconds * 1_000_000L;
    }
  }

  /** Whether the greatest share of memory in use has stayed over a threshold. */
  record MemoryAlert(Selector selector, List<String> by, double threshold, int forSeconds)
      implements Alert {

    @Override
    public String text(Bound bound) {
      return "max(1 - %s / %s)%s%s"
          .formatted(
              selecting(MetricName.MEMORY_AVAILABLE, List.of(), selector),
              selecting(MetricName.MEMORY_TOTAL, List.of(), selector),
              clause(by),
              condition(this, bound));
    }
  }

  /** How many filesystems have less than a share of their space free. */
  record FullFilesystems(Selector selector, List<String> by, Matcher matcher, double threshold)
      implements SeriesQuestion {
    @Override
    public String text(Bound bound) {
      return "count(%s / %s < %s)%s %s"
          .formatted(
              selecting(MetricName.FILESYSTEM_AVAILABLE, List.of(matcher), selector),
              selecting(MetricName.FILESYSTEM_SIZE, List.of(), selector),
              threshold,
              clause(by),
              bound.text());
    }
  }

  /** One rate of bytes less another, in bits. */
  record BitsDifference(Selector selector, List<String> by, Rate first, Rate second)
      implements SeriesQuestion {
    @Override
    public String text(Bound bound) {
      return "%s * 8 - %s * 8 %s"
          .formatted(sum(by, first, selector), sum(by, second, selector), bound.text());
    }

    @Override
    public long windowUs() {
      return Math.max(first.windowUs(), second.windowUs());
    }
  }

  private static String condition(Alert alert, Bound bound) {
    return " > %s for %ds%s"
        .formatted(
            BigDecimal.valueOf(alert.threshold()).toPlainString(),
            alert.forSeconds(),
            bound.equals(alert.defaultBound()) ? "" : " " + bound.text());
  }

  private static String sum(List<String> by, Rate rate, Selector selector) {
    return "sum%s(%s)".formatted(by.isEmpty() ? "" : clause(by) + " ", rate.text(selector));
  }

  private static String clause(List<String> by) {
    return by.isEmpty() ? "" : " by (" + String.join(", ", by) + ")";
  }
}
