package io.leeway.catalog.state;

import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collection;
import java.util.List;

/**
 * A command that a coordinator bases on what the relays of its zones have told it. It is void once
 * any of those zones has changed owner, since the next owner may have recorded later news. A
 * coordinator that has been paused or cut off cannot tell that by itself.
 */
public record AsOwner(List<Tenure> tenures, Command command) implements Command {
  static final Outcome OVERTAKEN = Outcome.failed(Kind.CONFLICT, "the zone has changed owner");

  /** The time between two changes of a zone's owner, numbered by the changes before it. */
  public record Tenure(int zone, long number) {}

  public AsOwner {
    if (command instanceof AsOwner) {
      throw new IllegalArgumentException("an owner's command cannot hold another");
    }
  }

  /** Binds a command to the present tenures of zones, which its caller owns by this catalog. */
  public static Command ofZones(Collection<Zone> zones, Command command, Catalog catalog) {
    return during(zones.stream().map(catalog.placement()::tenureOf).toList(), command);
  }

  /** Binds a command to these tenures, if there are any. */
  public static Command during(Collection<Tenure> tenures, Command command) {
    return tenures.isEmpty() ? command : new AsOwner(tenures.stream().distinct().toList(), command);
  }

  /** Returns the command that an owner's held, if that took effect, and otherwise the same one. */
  static Command carriedOut(Command applied, Outcome outcome) {
    return applied instanceof AsOwner own && outcome.kind() == Kind.DONE ? own.command : applied;
  }

  @Override
  public void write(WireWriter out) {
    out.list(tenures, (tenure, o) -> o.unsigned(tenure.zone()).unsigned(tenure.number()));
    WIRE.write(command, out);
  }

  static AsOwner read(WireReader in) {
    return new AsOwner(in.list(i -> new Tenure(i.index(), i.unsigned())), WIRE.read(in));
  }
}
