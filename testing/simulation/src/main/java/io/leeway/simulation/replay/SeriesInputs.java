package io.leeway.simulation.replay;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.workload.Outline;
import io.leeway.workload.Workload;
import io.leeway.workload.series.ExporterPage;
import io.leeway.workload.series.Exporters;
import io.leeway.workload.series.LabelSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Hands each server's labelled series to its agent. */
final class SeriesInputs {
  private final Deployment deployment;
  private final Outline outline;
  private final List<ExporterPage<Labels, Scrape.Family>> pages = new ArrayList<>();
  private final Map<LabelSet, Labels> sharedLabels = new HashMap<>();

  SeriesInputs(Workload workload, Exporters exporters, Deployment deployment) {
    this.deployment = deployment;
    this.outline = workload.outline();
    for (int source = 0; source < workload.fleet().size(); source++) {
      pages.add(new ExporterPage<>(exporters.create(source), this::labelsOf, Scrape.Family::of));
    }
  }

  void publishNextStep(int source) {
    ExporterPage<Labels, Scrape.Family> page = pages.get(source);
    page.advance();
    deployment
        .source(source)
        .publish(
            new Scrape(page.metrics()),
            outline.readingBeganUs(page.step(), source),
            outline.readingUs());
  }

  private Labels labelsOf(LabelSet set) {
    return sharedLabels.computeIfAbsent(set, first -> Labels.of(set.labels()));
  }
}
