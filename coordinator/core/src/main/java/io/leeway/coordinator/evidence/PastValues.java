package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.Recall;
import io.leeway.link.evidence.Recalled;
import java.util.Optional;
import java.util.function.Consumer;

/** The relays' records of what their servers last gave. */
public interface PastValues {
  /**
   * Asks for one record, or returns false if its relay is too much in demand at this instant.
   *
   * @param isSmall whether the record should have only a few series
   * @param onReply is given nothing if there is no record, and is not called if a frame is lost
   */
  boolean ask(
      String query,
      long instantUs,
      int zone,
      Recall.Item item,
      boolean isSmall,
      Consumer<Optional<Recalled.LastValue>> onReply);
}
