package io.leeway.server.http.gateway;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.coordinator.Coordinator;
import io.leeway.coordinator.CoordinatorConfig;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.share.Answering;
import io.leeway.link.Link;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ReportTimes;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Makes a coordinator that has no peer, relay or listener. */
public final class LoneCoordinator {
  private LoneCoordinator() {}

  static Coordinator withoutALog() {
    return on(deaf(CatalogLog.class));
  }

  public static Coordinator on(CatalogLog log) {
    CoordinatorConfig config =
        new CoordinatorConfig(
            "a",
            "a:1",
            "a:2",
            () -> OptionalLong.of(1),
            ReportTimes.SPREAD_US,
            Allocator.PRICED,
            Answering.SHARE,
            512L << 20,
            List::of);
    return new Coordinator(
        config,
        Clock.SYSTEM,
        new SplittableRandom(1),
        address -> deaf(Link.class),
        log,
        deaf(AnswerListener.class),
        (work, failure) -> {});
  }

  private static <T> T deaf(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, args) ->
                method.getReturnType() == Stream.class ? Stream.empty() : null));
  }
}
