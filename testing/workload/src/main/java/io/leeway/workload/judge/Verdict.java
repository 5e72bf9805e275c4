package io.leeway.workload.judge;

import java.util.List;
import java.util.Map;

/**
 * What the judge found.
 *
 * @param offences how many of each kind there were; empty if every promise was kept
 * @param examples a few of each kind, described
 */
public record Verdict(
    String workload, Map<Offence, Integer> offences, List<String> examples, Figures figures) {}
