package io.leeway.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadFolderTest {
  @TempDir Path folder;

  @BeforeEach
  void writeFolder() throws IOException {
    Files.writeString(
        folder.resolve("workload.json"),
        """
        {"name":"w","step_ms":200,"steps":1,"warmup_steps":0,
         "metrics":[{"name":"cpu.load","min":0,"max":9,"resolution":1}]}""");
    Files.writeString(
        folder.resolve("sources.csv"),
        "id,phase_ms,site,data-hall\r\na,0.5,ams,\"x,\"\"y\"\"\"\r\nb,199,fra,7\r\n");
    Files.write(folder.resolve("values.f32"), new byte[] {0, 0, -128, 63, 0, 0, 0, 64});
  }

  @Test
  void readsSourcesAndValues() throws IOException {
    Workload workload = WorkloadFolder.read(folder);

    assertThat(workload.fleet().server(0))
        .isEqualTo(new Server("a", 500, Map.of("site", "ams", "data_hall", "x,\"y\"")));
    assertThat(workload.values().get(0, 1, 0)).isEqualTo(2f);
    assertThat(workload.faults()).isEmpty();
  }

  @Test
  void spellsOperationsInTheQueryLanguage() throws IOException {
    Files.writeString(
        folder.resolve("queries.jsonl"),
        """
        {"step":0,"op":"put","id":"a","agg":"sum","metric":"cpu.load","where":{},"rel":0.07,"abs":5}
        {"step":0,"op":"put","id":"b","agg":"quantile","q":0.99,"metric":"cpu.load",\
        "where":{"id":["a.1","b|\\""],"data-hall":[7]},"abs":1e-7}
        {"step":3,"op":"put","id":"a","rel":0.001}
        """);

    assertThat(WorkloadFolder.read(folder).operations())
        .map(operation -> ((Operation.Put) operation).text())
        .containsExactly(
            "sum(cpu_load) within 7% or 5",
            "quantile(0.99, cpu_load{data_hall=\"7\",id=~\"a\\\\.1|b\\\\|\\\"\"}) within 0.0000001",
            "sum(cpu_load) within 0.1%");
  }

  @Test
  void faultsPickSourcesByIdOrByLabel() throws IOException {
    Files.writeString(
        folder.resolve("faults.jsonl"),
        """
        {"step":1,"for_steps":2,"fault":"cut_sources","ids":["b"]}
        {"step":1,"for_steps":2,"fault":"loss","where":{"site":["ams","lon"]},"percent":1}
        """);
    Workload workload = WorkloadFolder.read(folder);

    assertThat(workload.faults())
        .map(fault -> workload.fleet().select(fault.sources()).toString())
        .containsExactly("{1}", "{0}");
  }

  @Test
  void refusesValuesOfTheWrongShape() throws IOException {
    Files.write(folder.resolve("values.f32"), new byte[4]);

    assertThatThrownBy(() -> WorkloadFolder.read(folder)).hasMessageContaining("calls for 8");
  }
}
