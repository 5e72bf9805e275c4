package io.leeway.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.OutlierMarks.Mark;
import io.leeway.coordinator.evidence.OutlierDisk.Note;
import io.leeway.server.timeline.Timelines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutlierFileTest {
  @TempDir Path folder;

  @Test
  void theNextRunReadsTheLastNotes() {
    List<Note> last = List.of(new Note("web \"1\"", "load", Mark.WAS_BELOW));
    try (OutlierFile file = new OutlierFile(folder.resolve("new"))) {
      assertThat(file.read()).isEmpty();
      file.write(List.of(new Note("a", "load", Mark.ABOVE)));
      file.write(last);
    }

    try (OutlierFile file = new OutlierFile(folder.resolve("new"))) {
      assertThat(file.read()).isEqualTo(last);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"state-fb4b3ceaa.zip", "state-3247eeff8.zip"})
  void theFileOfEachReleaseIsRead(String name) throws IOException {
    Timelines.unzip(name, folder);

    try (OutlierFile file = new OutlierFile(folder.resolve("state"))) {
      assertThat(file.read())
          .containsExactlyInAnyOrder(
              new Note("a1", "load", Mark.WAS_ABOVE), new Note("a1", "load", Mark.ABOVE));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "[null]", "[{}]", "[{\"source\":"})
  void aDamagedFileDoesNotStopTheCoordinator(String text) throws IOException {
    Files.writeString(folder.resolve("outliers.json"), text);

    try (OutlierFile file = new OutlierFile(folder)) {
      assertThat(file.read()).isEmpty();
    }
  }
}
