package io.leeway.cli.client;

import io.leeway.cli.Table;
import io.leeway.client.ClusterStatus.ProcessStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** The catalog members, coordinators and relays of a cluster's status, as text. */
final class ProcessTables {
  private record KeyOfRole(String role, String key) {}

  private record Held(String holder, long expiresUs) {}

  private ProcessTables() {}

  static Table restarts(List<ProcessStatus> processes) {
    Table table = new Table("PROCESS", "ROLE", "STATE", "SAFE TO RESTART");
    for (ProcessStatus process : processes) {
      String verdict = process.safeToRestart() ? "yes" : "no: " + process.reason();
      table.row(process.name(), process.role(), process.state(), verdict);
    }
    return table;
  }

  /** For each role and each kind of key, the first to expire. */
  static Table expiries(List<ProcessStatus> processes) {
    Map<KeyOfRole, Held> first = new LinkedHashMap<>();
    for (ProcessStatus process : processes) {
      process
          .expiresUs()
          .forEach(
              (key, atUs) ->
                  first.merge(
                      new KeyOfRole(process.role(), key),
                      new Held(process.name(), atUs),
                      BinaryOperator.minBy(Comparator.comparing(Held::expiresUs))));
    }
    Table table = new Table("KEY", "ROLE", "FIRST EXPIRES", "AT");
    first.forEach(
        (kind, held) ->
            table.row(
                kind.key().replace('_', ' '),
                kind.role(),
                Instant.EPOCH.plus(held.expiresUs(), ChronoUnit.MICROS),
                held.holder()));
    return table;
  }
}
