package io.leeway.coordinator;

import static io.leeway.coordinator.CoordinatorFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.WriteKey;
import io.leeway.coordinator.admission.TimeBudget.Measurement;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.link.Frame;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class WriteLoggingTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();
  private final Logger logger =
      (Logger) LoggerFactory.getLogger("io.leeway.catalog.state.WriteOrder");
  private final ListAppender<ILoggingEvent> log = new ListAppender<>();

  @BeforeEach
  void listen() {
    log.start();
    logger.addAppender(log);
  }

  @AfterEach
  void stopListening() {
    logger.detachAppender(log);
  }

  /** Bug 4020. */
  @Test
  void aWriteIsLoggedByTheCoordinatorAndNotAgainByItsEvaluator() {
    fixture
        .coordinator
        .coordinatorApi()
        .submit(
            new WriteKey("put", WriteKey.Check.PLAIN, 0, "alice"),
            new PutQuery("peak", Query.parse("max(load) within 1%")),
            outcome -> {});
    fixture.run(100 * MS);
    assertThat(log.list)
        .extracting(ILoggingEvent::getFormattedMessage)
        .singleElement()
        .asString()
        .contains("by alice", "peak");

    List<String> seen = new ArrayList<>();
    Evaluator evaluator =
        new Evaluator(
            fixture.config,
            fixture,
            new SplittableRandom(1),
            query -> seen.add(query.id()),
            new DeafFront(),
            Progress.IGNORED);
    for (int i = 0; i < fixture.entries.size(); i++) {
      evaluator.logListener().onEntry(i + 1, fixture.entries.get(i));
    }

    assertThat(seen).contains("peak");
    assertThat(log.list).hasSize(1);
  }

  private final class DeafFront implements Evaluator.Front {
    @Override
    public CatalogLog log() {
      return fixture;
    }

    @Override
    public void onAnswers(List<Answer> answers, long busyUs) {}

    @Override
    public void onClosed(
        long beatUs, Set<String> followed, Map<String, Measurement> measured, long busyUs) {}

    @Override
    public void onFirings(List<Firing> firings) {}

    @Override
    public void sendToZone(int zone, Frame frame) {}

    @Override
    public void sendToPeer(String peer, Frame frame) {}

    @Override
    public void sendFeedback(String coordinator, Feedback feedback) {}

    @Override
    public void onFailure(String work, RuntimeException failure) {
      throw failure;
    }
  }
}
