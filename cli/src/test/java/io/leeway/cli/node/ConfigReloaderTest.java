package io.leeway.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigReloaderTest {
  private final List<String> events = new ArrayList<>();
  private final Path file;
  private final ConfigReloader<String> reloader;

  ConfigReloaderTest(@TempDir Path dir) throws IOException {
    file = Files.writeString(dir.resolve("config"), "a");
    reloader = new ConfigReloader<>(file, this::parse, name -> events.add("stop " + name));
  }

  @Test
  void aChangeIsAppliedOnceItHasSettled() throws IOException {
    Files.writeString(file, "half written");
    reloader.poll();
    change("b");
    assertThat(events).containsExactly("start a", "stop a", "start b");
  }

  @Test
  void aMistakeOrAMissingFileDoesNotDisturbTheService() throws IOException {
    change("mistake");
    Files.delete(file);
    reloader.poll();
    reloader.poll();
    change("a");
    assertThat(events).containsExactly("start a");
  }

  @Test
  void aConfigThatCannotStartGivesWayToTheLastGoodOne() throws IOException {
    change("b");
    change("port in use");
    assertThat(events).containsExactly("start a", "stop a", "start b", "stop b", "start b");
  }

  @Test
  void nothingIsStartedWhileTheProcessStops() throws IOException {
    assertThat(reloader.finish()).isEqualTo("a");
    change("b");
    assertThat(events).containsExactly("start a");
  }

  private void change(String text) throws IOException {
    Files.writeString(file, text);
    for (int i = 0; i < 4; i++) {
      reloader.poll();
    }
  }

  private ConfigReloader.Starter<String> parse(String text) {
    if (text.equals("mistake")) {
      throw new IllegalArgumentException(text);
    }
    return () -> {
      if (text.equals("port in use")) {
        throw new IOException(text);
      }
      events.add("start " + text);
      return text;
    };
  }
}
