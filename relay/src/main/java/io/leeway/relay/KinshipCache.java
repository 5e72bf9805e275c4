package io.leeway.relay;

import io.leeway.link.Frame;
import io.leeway.link.KinshipAsked;
import io.leeway.protocol.datagram.KinshipReply;
import io.leeway.protocol.datagram.KinshipRequest;
import io.leeway.protocol.profile.Kinship;
import io.leeway.protocol.profile.UnreadInput;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TokenBucket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers agents' questions about their unread inputs, with what the zone's owner has lately said.
 * A whole zone may have the same unread input, so few of the questions are passed on.
 */
final class KinshipCache {
  private static final int MAX_VERDICTS = 20_000;
  private static final int MOST_REQUESTS = 64;
  private static final int REQUESTS_PER_SECOND = 8;

  private record Topic(UnreadInput input, String metric) {}

  private final Consumer<Frame> owner;
  private final Map<Topic, Kinship> verdicts = new HashMap<>();
  private final TokenBucket requests;
  private long emptiedAtUs;

  KinshipCache(Consumer<Frame> owner, long nowUs) {
    this.owner = owner;
    this.emptiedAtUs = nowUs;
    this.requests = new TokenBucket(MOST_REQUESTS, REQUESTS_PER_SECOND, nowUs);
  }

  /** Returns null if the owner must be asked. The agent asks again if it gets no reply. */
  @Nullable KinshipReply replyTo(KinshipRequest request, long nowUs) {
    if (nowUs - emptiedAtUs > ReportTimes.KINSHIP_US || verdicts.size() > MAX_VERDICTS) {
      verdicts.clear();
      emptiedAtUs = nowUs;
    }
    List<Kinship> known = new ArrayList<>();
    for (String metric : request.metrics()) {
      Kinship verdict = verdicts.get(new Topic(request.input(), metric));
      if (verdict == null) {
        if (requests.tryTake(nowUs)) {
          owner.accept(new KinshipAsked(request));
        }
        return null;
      }
      known.add(verdict);
    }
    return new KinshipReply(request, known);
  }

  void onTold(KinshipReply reply) {
    KinshipRequest request = reply.request();
    for (int i = 0; i < request.metrics().size(); i++) {
      verdicts.put(new Topic(request.input(), request.metrics().get(i)), reply.verdicts().get(i));
    }
  }
}
