package io.leeway.coordinator.alert;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Remembers when each of an alert's missing members fell silent, until it gives a value again. */
final class SilenceOnsets {
  private final Map<String, Long> byServer = new HashMap<>(0);

  void follow(MissingMembers missing, long instantUs) {
    // That a server was heard at an earlier instant does not end a later silence.
    byServer
        .entrySet()
        .removeIf(onset -> onset.getValue() <= instantUs && !missing.mayInclude(onset.getKey()));
    for (MissingMembers.Part part : missing.parts()) {
      if (part.reason() == Reason.SOURCE_SILENT) {
        part.ids().forEach(server -> byServer.merge(server, instantUs, Math::min));
      }
    }
  }

  /** Returns null unless the server has been missing ever since it fell silent. */
  @Nullable Long onsetUsOf(String server) {
    return byServer.get(server);
  }
}
