package io.leeway.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlewLimitTest {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({
    "pool example.net iburst, 83333 ppm",
    "' # maxslewrate 100', 83333 ppm",
    "MaxSlewRate\t200.0, ''",
    "maxslewrate 100|maxslewrate 1e3, 1000 ppm",
    "confdir DIR/absent DIR/conf.d, ''",
    "confdir DIR/conf.d|maxslewrate 500, 500 ppm",
    "maxslewrate 100|include DIR/conf.d/a*, 900 ppm",
    "include DIR/chrony.conf, Cannot tell",
    "maxslewrate slow, Cannot tell"
  })
  void theLastLimitThatChronydWouldReadCounts(String lines, String warning) throws IOException {
    Path folder = Files.createDirectory(dir.resolve("conf.d"));
    Files.writeString(folder.resolve("a.conf"), "maxslewrate 900\n");
    Files.writeString(folder.resolve("b.conf"), "maxslewrate 150\n");
    Files.writeString(folder.resolve("c.disabled"), "maxslewrate 900\n");
    String text = lines.replace("|", "\r\n").replace("DIR", dir.toString());

    String found =
        SlewLimit.warningOf(Files.writeString(dir.resolve("chrony.conf"), text)).orElse("");

    assertThat(found).contains(warning);
    assertThat(found.isEmpty()).isEqualTo(warning.isEmpty());
  }
}
