package io.leeway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.daemon.config.ConfigFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Takes configs from the manual's own text, and holds them to what the rest of it says. */
@Timeout(120)
class GuidesTest {
  private static final Path DOCS = Path.of("..", "docs");

  @ParameterizedTest
  @ValueSource(strings = {"guides/deploys.md", "guides/from-prometheus.md", "agent.md"})
  void anAgentHasTheRegionThatTheManualsClusterPins(String document) throws IOException {
    String region = find("leeway init .*--zones ([\\w-]+)/", "operating.md");

    assertThat(find("(?s)\\[labels]\n(.*?)\n\n", document)).contains("region = \"" + region + "\"");
  }

  @Test
  void theTutorialsAgentKeepsItsStateWhereItsUnitSays(@TempDir Path dir) throws Exception {
    String text = find("(?s)agent.toml <<'END'\n(.*?)END", "guides/tutorial.md");
    Path config = Files.writeString(dir.resolve("agent.toml"), text);
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            PrintStateDir.class.getName(),
            config.toString());
    builder.environment().put("STATE_DIRECTORY", dir.resolve("state").toString());

    byte[] printed = builder.redirectErrorStream(true).start().getInputStream().readAllBytes();

    assertThat(printed).asString().contains(dir.resolve("state").toString());
  }

  @Test
  void theHelpSaysThatAValueOutsideItsRangeCounts() {
    StringWriter out = new StringWriter();

    Leeway.commandLine().setOut(new PrintWriter(out)).execute("metric", "add", "--help");

    assertThat(out.toString()).containsIgnoringWhitespaces("outside the range counts as it is");
  }

  private static String find(String pattern, String document) throws IOException {
    Matcher found = Pattern.compile(pattern).matcher(Files.readString(DOCS.resolve(document)));
    assertThat(found.find()).as("%s in %s", pattern, document).isTrue();
    return found.group(1);
  }

  /** It runs in a process of its own, since only that can be given an environment. */
  static final class PrintStateDir {
    private PrintStateDir() {}

    public static void main(String[] arguments) throws IOException {
      System.out.println(ConfigFile.read(Path.of(arguments[0])).stateDir());
    }
  }
}
