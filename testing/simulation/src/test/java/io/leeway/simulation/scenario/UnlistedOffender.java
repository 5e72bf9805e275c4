package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Command;
import io.leeway.model.query.Query;
import io.leeway.simulation.truth.Page;
import io.leeway.simulation.truth.SeriesQuestion;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;

/**
 * Every group that has been reported is certainly clear, and a dead server holds another that is
 * over the threshold.
 */
public final class UnlistedOffender implements Runnable {
  @Override
  public void run() {
    ScenarioCluster scene = new ScenarioCluster();
    startServer(scene, "a9", "small", 10);
    SourceHost offender = startServer(scene, "b9", "large", 99);
    scene.run(4 * BEAT_US);
    offender.kill();
    SeriesQuestion question = new SeriesQuestion(SeriesQuestion.Kind.LEAST_BY_CUSTOMER, "", "");
    Query alert = question.alert(" > 50");
    scene.pages().register(alert.expression().toString(), question);
    scene.submit(new Command.PutQuery("alert", alert));

    assertThat(scene.run(5 * BEAT_US))
        .filteredOn(told -> told.answer().query().equals("alert"))
        .flatMap(told -> told.answer().groups())
        .isNotEmpty();
  }

  private static SourceHost startServer(
      ScenarioCluster scene, String id, String customer, double sessions) {
    String site = id.substring(0, 1);
    SourceConfig.Builder config = SourceConfig.builder(id).label("site", site);
    scene.world.relaysOf(site).forEach(relay -> config.relay(relay.address()));
    SourceHost host = scene.world.addSource(id, config.build());
    host.addInput();
    host.start();
    Page page =
        new Page(
            id,
            Map.of("site", site),
            List.of(new Page.Line("sessions", "customer", customer, sessions)),
            true);
    scene.pages().open(id).put(scene.nowUs(), page);
    scene
        .world
        .timeline()
        .every(
            BEAT_US / 2,
            () -> {
              if (host.isAlive()) {
                host.publish(page);
              }
            });
    return host;
  }
}
