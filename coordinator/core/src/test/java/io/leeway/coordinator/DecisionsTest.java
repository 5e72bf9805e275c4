package io.leeway.coordinator;

import static io.leeway.coordinator.CoordinatorFixture.MS;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.leeway.coordinator.cluster.Decisions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class DecisionsTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();
  private final Logger logger = (Logger) LoggerFactory.getLogger(Decisions.class);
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

  @Test
  void anEvictionIsLoggedOnceWithItsReason() {
    fixture.peerRuns = false;
    fixture.run(10_000 * MS);

    assertThat(log.list)
        .extracting(ILoggingEvent::getFormattedMessage)
        .containsExactly("a evicted b: its heartbeats have stopped");
  }

  @Test
  void standingDownAndReturningAreEachLoggedOnce() {
    fixture.logConfirms = false;
    fixture.run(3_000 * MS);
    fixture.logConfirms = true;
    fixture.run(5_000 * MS);

    assertThat(log.list)
        .extracting(ILoggingEvent::getFormattedMessage)
        .containsExactly(
            "a stands down: it cannot reach a quorum of the catalog",
            "a is serving: it is active, and its clock and catalog are sound");
  }
}
