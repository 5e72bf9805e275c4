package io.leeway.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;

/**
 * A registered query.
 *
 * @param query its text, such as {@code sum(egress_mbps) within 1%}
 * @param revision grows with each change
 * @param changedBy the name of the token that changed it last, or empty if that is not known
 * @param labels those of its alerts in Alertmanager
 * @param annotations likewise
 * @param warnings of the labels and values that it names and no source has at present
 * @param pending whether a region that is cut off may still answer by an earlier revision
 */
public record Query(
    String id,
    String query,
    long revision,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        String changedBy,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, String> labels,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, String> annotations,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> warnings,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean pending) {
  /** Creates one that is not pending. */
  public Query(
      String id,
      String query,
      long revision,
      String changedBy,
      Map<String, String> labels,
      Map<String, String> annotations,
      List<String> warnings) {
    this(id, query, revision, changedBy, labels, annotations, warnings, false);
  }
}
