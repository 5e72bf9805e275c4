package io.leeway.workload.judge;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the judge found.
 *
 * @param offences how many of each kind there were; empty if every promise was kept
 * @param examples a few of each kind, described
 * @param series null unless the workload is of series
 */
public record Verdict(
    String workload,
    Map<Offence, Integer> offences,
    List<String> examples,
    Figures figures,
    @Nullable SeriesFigures series) {}
