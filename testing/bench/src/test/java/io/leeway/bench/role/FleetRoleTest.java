package io.leeway.bench.role;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.bench.fleet.Background;
import io.leeway.bench.fleet.RelayLayout;
import io.leeway.bench.fleet.Secrets;
import io.leeway.bench.fleet.SimulatedFleet;
import io.leeway.bench.fleet.Timeline;
import io.leeway.bench.local.Ports;
import io.leeway.workload.Change;
import io.leeway.workload.Fault;
import io.leeway.workload.Fleet;
import io.leeway.workload.Selector;
import io.leeway.workload.Shard;
import io.leeway.workload.Workload;
import io.leeway.workload.Zone;
import io.leeway.workload.files.Folders;
import io.leeway.workload.files.Json;
import io.leeway.workload.generator.Generator;
import io.leeway.workload.generator.Recipe;
import io.leeway.workload.judge.Judge;
import io.leeway.workload.record.AgentRow;
import io.leeway.workload.record.FaultRow;
import io.leeway.workload.record.OperationRow;
import io.leeway.workload.record.RecordFolder;
import io.leeway.workload.record.Run;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two shards play, as if on two machines, to relays that never answer. */
class FleetRoleTest {
  private static final long LAUNCHED_US = 5;

  @TempDir Path folder;

  @Test
  void shardsMergeIntoOneRecordWithTheirClockSlack() throws IOException, InterruptedException {
    Fault restart = Fault.ofSources(2, 3, Fault.Kind.RESTART_SOURCES, Selector.EVERYONE);
    Workload workload =
        Generator.write(Recipe.of(7, 2).withQueries(1, 1, false), List.of(restart), folder);
    Timeline timeline = new Timeline(Timeline.nowUs() + 500_000, workload.outline());
    Parts parts = new Parts(folder.resolve("parts"));
    playShards(workload, timeline, parts);
    writeIdleClients(timeline, parts);
    RecordFolder record = RecordFolder.create(folder.resolve("record"));
    Merger merger = new Merger(workload, parts, record);

    merger.merge();

    assertThat(Judge.judge(workload, record).figures().traffic().sourceMessagesPercent())
        .isPositive();
    assertThat(record.readRun().clockSlackUs()).isPositive();
    assertThat(record.faults().read())
        .containsExactly(new FaultRow(0, timeline.stepAtUs(2), timeline.stepAtUs(5), null));

    Folders.delete(parts.folder().resolve("fleet-1"));
    assertThatThrownBy(merger::merge).hasMessageContaining("played source 3");
  }

  @Test
  void aLostShardIsCompletedFromTheScheduleWithNothingConfirmed()
      throws IOException, InterruptedException {
    Workload calm = Generator.write(Recipe.of(4, 2).withQueries(1, 1, false), List.of(), folder);
    Fleet fleet =
        new Fleet(
            calm.fleet().servers(),
            List.of(new Change(7, Change.Kind.RELABEL, "s3", Map.of("pool", "new"))));
    Workload workload =
        new Workload(
            calm.outline(), fleet, calm.values(), calm.operations(), List.of(), Optional.empty());
    Timeline timeline = new Timeline(Timeline.nowUs() + 500_000, workload.outline());
    Parts parts = new Parts(folder.resolve("parts"));
    playShards(workload, timeline, parts);
    writeIdleClients(timeline, parts);
    RecordFolder lost = new RecordFolder(parts.folder().resolve("fleet-1"));
    long notedUs = lost.openApplied(10, 2).afterUs(2, 1);
    lost.agents().write(List.of(new AgentRow("s3", 0, 1, 2L, 3L, null, null, null)));
    Files.delete(lost.path().resolve(ShardPart.CLOCK));
    Path applied = lost.path().resolve("applied.u32");
    Files.write(applied, Arrays.copyOf(Files.readAllBytes(applied), 3 * 2 * Long.BYTES));

    RecordFolder record = RecordFolder.create(folder.resolve("record"));
    Merger merger = new Merger(workload, parts, record);

    assertThatThrownBy(merger::merge).hasMessageContaining("did not finish");
    assertThat(merger.mergeDespiteLosses()).containsExactly(lost.path());
    long dueUs = timeline.startUs() + workload.dueUs(7, 3);
    assertThat(record.agents().read())
        .containsExactly(
            new AgentRow("s3", 0, 1, 2L, 3L, null, null, dueUs + workload.outline().stepUs()),
            new AgentRow("s3", 1, dueUs, null, null, null, null, null));
    assertThat(record.openApplied(10, 4).afterUs(2, 3)).isEqualTo(notedUs);
    assertThat(Judge.judge(workload, record).examples()).isEmpty();
  }

  @Test
  void clientsThatDidNotFinishKeepTheirAcknowledgementsAndGainNone()
      throws IOException, InterruptedException {
    Workload workload =
        Generator.write(Recipe.of(4, 2).withQueries(3, 1, false), List.of(), folder);
    Timeline timeline = new Timeline(Timeline.nowUs() + 500_000, workload.outline());
    Parts parts = new Parts(folder.resolve("parts"));
    playShards(workload, timeline, parts);
    OperationRow acknowledged = new OperationRow(0, 10, 20L, 1L);
    OperationRow inFlight = new OperationRow(1, 30, null, null);
    beginClients(timeline, parts)
        .operations()
        .write(List.of(new OperationRow(0, 10, null, null), acknowledged, inFlight));
    RecordFolder record = RecordFolder.create(folder.resolve("record"));
    Merger merger = new Merger(workload, parts, record);

    assertThatThrownBy(merger::merge).hasMessageContaining("did not finish");
    assertThat(merger.mergeDespiteLosses()).hasSize(1);
    assertThat(record.operations().read())
        .containsExactly(acknowledged, inFlight, new OperationRow(2, LAUNCHED_US, null, null));
    assertThat(record.catalog().path()).doesNotExist();
    assertThat(Judge.judgeWithoutFinalList(workload, record).examples()).isEmpty();
    assertThat(Judge.judge(workload, record).examples())
        .singleElement()
        .asString()
        .contains("acknowledged but not listed");
  }

  private static void playShards(Workload workload, Timeline timeline, Parts parts)
      throws IOException, InterruptedException {
    RelayLayout relays =
        new RelayLayout(Zone.group(workload.fleet(), 100), new Ports().blocks(2, 2));
    try (DatagramSocket teller = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      Background.run("time", () -> ClockComparison.tellTime(teller));
      InetSocketAddress reference = (InetSocketAddress) teller.getLocalSocketAddress();
      List<Background<?>> shards =
          List.of(new Shard(0, 2), new Shard(1, 2)).stream()
              .map(
                  shard ->
                      new SimulatedFleet.Options(
                          relays, shard, 1, Optional.of(Duration.ofMillis(1)), Secrets.NONE))
              .map(options -> new FleetRole(workload, timeline, options, reference, parts))
              .<Background<?>>map(role -> Background.run("shard", role::run))
              .toList();
      for (Background<?> shard : shards) {
        shard.await();
      }
    }
  }

  private static RecordFolder beginClients(Timeline timeline, Parts parts) throws IOException {
    RecordFolder part = parts.create(Parts.Role.CLIENTS, "all");
    Json.write(
        part.path().resolve(ClientsPart.HEADING),
        new ClientsPart.Heading(timeline.startUs(), LAUNCHED_US, new ClientsRole.Share(0, 1)));
    part.answers().write(List.of());
    part.notices().write(List.of());
    part.estimates().write(List.of());
    return part;
  }

  private static void writeIdleClients(Timeline timeline, Parts parts) throws IOException {
    RecordFolder part = beginClients(timeline, parts);
    part.catalog().write(List.of());
    part.retirements().write(List.of());
    part.operations().write(List.of(new OperationRow(0, timeline.startUs(), null, null)));
    part.writeRun(new Run(timeline.startUs(), timeline.endUs(), 0));
  }
}
