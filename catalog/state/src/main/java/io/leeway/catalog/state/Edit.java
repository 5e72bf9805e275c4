package io.leeway.catalog.state;

import io.leeway.catalog.state.Command.BeginWrite;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a client's command would do to one thing, such as a query. {@link WriteOrder} judges and
 * logs a write by its edits.
 *
 * @param before the thing's text now, or null if there is no such thing
 * @param after its text once the command is done, or null if the command deletes it
 */
public record Edit(String thing, @Nullable String before, @Nullable String after) {
  /** The thing that a restore writes. Every other thing is a part of it. */
  static final String EVERYTHING = "everything";

  public static final String INVENTORY = "inventory";

  static final String PLAN = "plan";

  public static final String SETTINGS = "settings";

  private static final String RETIREMENTS = "retirements";

  /** Stands for the text of a thing that a client can only remove. */
  private static final String PRESENT = "present";

  /** Returns the name of the thing that a query is. */
  public static String ofQuery(String id) {
    return "query " + id;
  }

  /** Returns the name of the thing that a server's record is. */
  public static String ofSource(String id) {
    return "source " + id;
  }

  static String ofCoordinator(String id) {
    return "coordinator " + id;
  }

  boolean changesNothing() {
    return Objects.equals(before, after);
  }

  /** Every command that a client can cause must be listed here. */
  static List<Edit> of(Command command, Catalog catalog) {
    if (command instanceof Command.PutQuery put) {
      return List.of(ofQuery(put.id(), textOf(put.query(), put.metadata()), catalog));
    } else if (command instanceof Command.DeleteQuery delete) {
      return List.of(ofQuery(delete.id(), null, catalog));
    } else if (command instanceof Command.RestoreQueries backup) {
      return backup.queries().stream()
          .map(saved -> ofQuery(saved.id(), textOf(saved.query(), saved.metadata()), catalog))
          .toList();
    } else if (command instanceof PageChange.Restore saved) {
      return touching(Stream.of(ofQuery(saved.query().id())));
    } else if (command instanceof Command.DeclareMetric declare) {
      return List.of(ofMetric(declare.metric().name(), declare.metric().toString(), catalog));
    } else if (command instanceof Command.DeleteMetric delete) {
      return List.of(ofMetric(delete.name(), null, catalog));
    } else if (command instanceof Command.Configure next) {
      return List.of(new Edit(SETTINGS, textOf(catalog.settings()), textOf(next.settings())));
    } else if (command instanceof OriginChange) {
      // Nothing but a later restore writes this, and so ends an earlier one.
      return touching(Stream.of("origin"));
    } else if (command instanceof Command.Drain drain) {
      return List.of(ofDrain(drain, catalog));
    } else if (command instanceof Command.Forget forget) {
      return removing(Stream.of(ofCoordinator(forget.coordinator())));
    } else if (command instanceof Command.ForgetRelay forget) {
      return removing(Stream.of("relay " + forget.zone() + " " + forget.relay()));
    } else if (command instanceof BeginWrite begin) {
      return List.of(ofScope(begin.scope(), catalog));
    }
    return ofFleet(command, catalog);
  }

  private static List<Edit> ofFleet(Command command, Catalog catalog) {
    if (command instanceof Command.Retire retire) {
      return removing(retire.sources().stream().map(Edit::ofSource));
    } else if (command instanceof Command.Enrol enrol) {
      return touching(enrol.members().stream().map(member -> ofSource(member.id())));
    } else if (command instanceof FleetChange.RestoreZone restore) {
      return touching(restore.sources().stream().map(member -> ofSource(member.id())));
    } else if (command instanceof FleetChange.RestoreSources restore) {
      return touching(restore.sources().stream().map(member -> ofSource(member.id())));
    } else if (command instanceof FleetChange.StartMaintenance start) {
      return List.of(ofWindow(start.name(), start.toString(), catalog));
    } else if (command instanceof FleetChange.ExtendMaintenance extend) {
      return List.of(ofWindow(extend.name(), extend.toString(), catalog));
    } else if (command instanceof FleetChange.EndMaintenance end) {
      return List.of(ofWindow(end.name(), null, catalog));
    } else if (command instanceof FleetChange.RestoreMaintenance restore) {
      return touching(Stream.of("window " + restore.part().name()));
    } else if (command instanceof FleetChange.RestoreRetirements) {
      return touching(Stream.of(RETIREMENTS));
    } else if (command instanceof FleetChange.ConfirmRetirements) {
      boolean hasNone = catalog.fleet().retirements().unconfirmed().isEmpty();
      return List.of(new Edit(RETIREMENTS, hasNone ? null : PRESENT, null));
    } else if (command instanceof FleetChange.Expect
        || command instanceof FleetChange.RestoreRetired
        || command instanceof FleetChange.Unlist
        || command instanceof FleetChange.StopExpecting) {
      return touching(Stream.of(INVENTORY));
    }
    return List.of();
  }

  private static Edit ofQuery(String id, @Nullable String after, Catalog catalog) {
    StandingQuery old = catalog.queries().get(id);
    return new Edit(ofQuery(id), old == null ? null : textOf(old.query(), old.metadata()), after);
  }

  private static Edit ofMetric(String name, @Nullable String after, Catalog catalog) {
    String before =
        catalog.rosters().latest().declaredMetrics().stream()
            .filter(metric -> metric.name().equals(name))
            .map(Object::toString)
            .findAny()
            .orElse(null);
    return new Edit("metric " + name, before, after);
  }

  private static Edit ofWindow(String name, @Nullable String after, Catalog catalog) {
    MaintenanceWindow old = catalog.fleet().maintenance().windows().get(name);
    String before = old == null ? null : old.sources().size() + " sources until " + old.untilUs();
    return new Edit("window " + name, before, after);
  }

  private static Edit ofDrain(Command.Drain drain, Catalog catalog) {
    CoordinatorEntry entry = catalog.placement().coordinator(drain.coordinator());
    return new Edit(
        ofCoordinator(drain.coordinator()),
        entry != null && entry.draining() ? "draining" : null,
        drain.draining() ? "draining" : null);
  }

  private static Edit ofScope(BeginWrite.Scope scope, Catalog catalog) {
    int expected = catalog.fleet().inventory().size();
    return switch (scope) {
      case INVENTORY -> new Edit(INVENTORY, expected == 0 ? null : expected + " sources", "loaded");
      case PLAN -> new Edit(PLAN, PRESENT, PRESENT);
      case EVERYTHING -> new Edit(EVERYTHING, null, "restored");
    };
  }

  private static List<Edit> removing(Stream<String> things) {
    return things.map(thing -> new Edit(thing, PRESENT, null)).toList();
  }

  /** The parts of a restore or of a load are ordered by their things, and logged only as one. */
  private static List<Edit> touching(Stream<String> things) {
    return things.map(thing -> new Edit(thing, PRESENT, PRESENT)).toList();
  }

  private static String textOf(Query query, Metadata metadata) {
    return metadata.equals(Metadata.NONE)
        ? query.toString()
        : "%s labels {%s} annotations {%s}"
            .formatted(query, textOf(metadata.labels()), textOf(metadata.annotations()));
  }

  /** The values are quoted, so that maps which differ never have one text. */
  private static String textOf(Map<String, String> texts) {
    return texts.entrySet().stream()
        .map(
            each ->
                "%s=\"%s\""
                    .formatted(each.getKey(), each.getValue().replaceAll("[\\\\\"]", "\\\\$0")))
        .collect(Collectors.joining(", "));
  }

  /** The default settings count as none, so that a new cluster's can be created. */
  private static @Nullable String textOf(Settings settings) {
    return settings.equals(Settings.DEFAULT) ? null : settings.toString();
  }
}
