package io.leeway.model.query;

import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Texts;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a query's names are read. To read a metric as a gauge, or a label from the roster, is only a
 * saving. The schema that is stored with a query has the savings that were hoped for when it was
 * put, and it is {@linkplain #corrected corrected} while some server makes one of them wrong.
 *
 * @param ofGauges whether all its metrics are declared gauges, whose labels are all their servers'
 * @param seriesLabels the labels that agents must look at. The roster has the others
 * @param prefersGauges whether agents must take a gauge even where series of its name hide it
 * @param stored the schema that this one corrects, or null if it is the stored one itself
 */
public record Schema(
    boolean ofGauges, List<String> seriesLabels, boolean prefersGauges, @Nullable Schema stored) {
  public static final Schema GAUGES = new Schema(true, List.of());

  /** The label whose value is a server's id, as in Prometheus. */
  public static final String INSTANCE = "instance";

  /** A second name for that, unless it is a series label. Agents do not know it. */
  public static final String ID = "id";

  public Schema(boolean ofGauges, List<String> seriesLabels) {
    this(ofGauges, seriesLabels, false, null);
  }

  public static Schema ofSeries(Collection<String> seriesLabels) {
    return new Schema(false, seriesLabels.stream().distinct().sorted().toList());
  }

  /** A schema of series with these labels, which stands in for this one. */
  public Schema corrected(Collection<String> labels, boolean prefersGauges) {
    return new Schema(false, ofSeries(labels).seriesLabels(), prefersGauges, asStored());
  }

  public Schema asStored() {
    return stored == null ? this : stored;
  }

  /** How it is written after a query. A correction is never written. */
  String clause() {
    Schema written = asStored();
    return written.ofGauges
        ? ""
        : " series ("
            + String.join(" ", written.seriesLabels.stream().map(Texts::name).toList())
            + ")";
  }

  /** Whether agents must look at the label only because some servers lack it. */
  public boolean isOfSomeServers(String label) {
    return !label.equals(ID) && !isServerLabel(label) && asStored().isServerLabel(label);
  }

  /**
   * Whether a server whose own label fails a test of it is no member, although agents look at the
   * label too. That is never wrong, but an uncorrected query keeps the terms of earlier releases.
   */
  boolean keepsServersOut(String label) {
    return !label.equals(ID) && !isServerLabel(label) && stored != null;
  }

  boolean isServerLabel(String label) {
    return !seriesLabels.contains(label);
  }

  boolean isId(String label) {
    return label.equals(ID) && isServerLabel(ID);
  }

  /** Whether series that agree in the chosen labels must be on one server. */
  boolean keepsServersApart(LabelChoice choice) {
    return choice.keeps(INSTANCE) || (choice.mode() == LabelChoice.Mode.ONLY && namesId(choice));
  }

  private boolean namesId(LabelChoice choice) {
    return choice.labels().stream().anyMatch(this::isId);
  }
}
