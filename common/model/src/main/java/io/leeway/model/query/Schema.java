package io.leeway.model.query;

import io.leeway.protocol.expression.LabelChoice;
import java.util.Collection;
import java.util.List;

/**
 * What a query's names referred to when it was put. It is kept with the query, so that servers
 * which join later cannot change what the query means.
 *
 * @param ofGauges whether all its metrics are declared gauges, whose labels are all their servers'
 * @param seriesLabels the labels that agents must look at. The roster has the others
 */
public record Schema(boolean ofGauges, List<String> seriesLabels) {
  public static final Schema GAUGES = new Schema(true, List.of());

  /** The label whose value is a server's id, as in Prometheus. */
  public static final String INSTANCE = "instance";

  /** A second name for that, unless it is a series label. Agents do not know it. */
  public static final String ID = "id";

  public static Schema ofSeries(Collection<String> seriesLabels) {
    return new Schema(false, seriesLabels.stream().distinct().sorted().toList());
  }

  /** How it is written after a query. */
  String clause() {
    return ofGauges ? "" : " series (" + String.join(" ", seriesLabels) + ")";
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
