package io.leeway.core.relay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.core.link.Assignment.Enrolled;
import io.leeway.core.relay.Tenant.Incarnation;
import io.leeway.protocol.datagram.Hello;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TenantsTest {
  private final Tenants tenants = new Tenants();

  /** With no coordinator, a relay's paperwork waits, and the roster can change meanwhile. */
  @Test
  void aRetiredSourceAppliesAgainOnlyIfItIsHeardAfterwards() {
    Incarnation run = Incarnation.of(new Hello("s", 1, 0, false, new TreeMap<>(), List.of()));
    tenants.assign(List.of(new Enrolled("s", run.fingerprint())), 0);
    Tenant tenant = requireNonNull(tenants.find("s"));
    tenant.displace(run);
    tenant.onHeard(0, 10);

    tenants.assign(List.of(), 20);
    assertThat(tenants.applications(List.of(), 0, 20).joining()).isEmpty();

    tenant.onHeard(0, 30);
    assertThat(tenants.applications(List.of(), 20, 30).joining()).containsExactly(run.member());
  }
}
