package io.leeway.relay;

import io.leeway.model.roster.StandIns;
import io.leeway.relay.SourceState.Incarnation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** How the latest agents of one id that are not being served have described themselves. */
final class OtherDescriptions {
  /** One may be the roster's entry, and each of the others can have a stand-in. */
  private static final int KEPT = 1 + StandIns.MAX_TWINS;

  private record Heard(Incarnation run, long atUs) {}

  /** Oldest first, with one for each fingerprint. */
  private final List<Heard> heard = new ArrayList<>();

  void add(Incarnation run, long heardAtUs) {
    heard.removeIf(one -> one.run().fingerprint() == run.fingerprint());
    heard.add(new Heard(run.withoutExpressions(), heardAtUs));
    if (heard.size() > KEPT) {
      heard.remove(0);
    }
  }

  boolean includes(long fingerprint) {
    return heard.stream().anyMatch(one -> one.run().fingerprint() == fingerprint);
  }

  Stream<Incarnation> heardSince(long sinceUs) {
    return heard.stream().filter(one -> one.atUs() >= sinceUs).map(Heard::run);
  }

  void clear() {
    heard.clear();
  }
}
