package io.leeway.core.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.core.link.Assignment;
import io.leeway.core.link.Assignment.Enrolled;
import io.leeway.core.relay.Tenant.Incarnation;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.time.Rhythm;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a relay asks again for the reports of a beat, which is at time zero. */
class CrowdTest {
  private static final int SOURCES = 100;
  private static final long MS = 1_000;

  private final Tenants tenants = new Tenants();
  private final RollCall call = new RollCall(0, 0);
  private final List<Tenant> asked = new ArrayList<>();

  @Test
  void aFewThatAreOverdueAreAskedForAtOnce() {
    open(0);
    hear(0, SOURCES - 3, 40 * MS);

    advance(70 * MS);
    assertThat(asked).hasSize(3);
  }

  @Test
  void aCrowdIsGivenLongerButNotForEver() {
    open(0);
    hear(0, SOURCES / 2, 40 * MS);

    advance(110 * MS);
    assertThat(asked).isEmpty();
    advance(125 * MS);
    assertThat(asked).hasSize(SOURCES / 2);
  }

  @Test
  void aCrowdThatWasLateLastTimeIsGivenAsMuchMore() {
    open(100 * MS);

    advance(200 * MS);
    hear(0, SOURCES, 200 * MS);
    advance(400 * MS);

    assertThat(asked).isEmpty();
    assertThat(call.lagUs()).isEqualTo(200 * MS - Rhythm.SPREAD_US);
  }

  private void open(long lagUs) {
    List<Enrolled> sources =
        IntStream.range(0, SOURCES).mapToObj(source -> new Enrolled("s" + source, 0)).toList();
    Assignment terms =
        new Assignment(1, true, Rhythm.DEFAULT, Rhythm.SPREAD_US, List.of(), sources);
    tenants.assign(sources, 0);
    tenants.roster().forEach(tenant -> tenant.await(0, Rhythm.DEFAULT));
    Slots slots = Slots.of("z", SOURCES, Rhythm.SPREAD_US);
    call.expectAll(new Session(terms, tenants.roster(), slots, new Sieve(terms)), lagUs, 0);
  }

  private void hear(int from, int until, long nowUs) {
    for (Tenant tenant : tenants.roster().subList(from, until)) {
      Hello hello = new Hello(tenant.id(), 1, 0, false, new TreeMap<>(), List.of());
      call.hear(tenant, new Testimony(Incarnation.of(hello), List.of()), nowUs);
    }
  }

  private void advance(long nowUs) {
    call.advance(nowUs, (tenant, instantUs, free) -> asked.add(tenant), digest -> {});
  }
}
