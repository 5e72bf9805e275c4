package io.leeway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the links in the repository's Markdown files, and the journal's index. */
class DocumentsTest {
  private static final Path ROOT = Path.of("..");

  /** The target of a Markdown link. One with a colon is a URL, and is not checked. */
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):\\s]+)\\)");

  private static final Pattern HEADING = Pattern.compile("^#+ (.*)$", Pattern.MULTILINE);

  private static final Pattern EXAMPLE_QUERY = Pattern.compile("query add \\w+ '([^']+)'");

  @Test
  void everyRelativeLinkResolves() throws IOException {
    List<String> broken = new ArrayList<>();
    for (Path document : documents()) {
      for (String link : find(RELATIVE_LINK, document)) {
        if (!resolves(link, document)) {
          broken.add(ROOT.relativize(document) + " links to " + link);
        }
      }
    }
    assertThat(broken).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal", "journal/bugs"})
  void theJournalsIndexListsEveryEntry(String folder) throws IOException {
    Path journal = ROOT.resolve(folder);
    Path index = journal.resolve("README.md");
    List<String> entries =
        markdownIn(journal, 1).stream()
            .filter(file -> !file.equals(index))
            .map(file -> journal.relativize(file).toString())
            .toList();
    assertThat(entries)
        .as("entries, each of which needs a line in %s/README.md", folder)
        .isNotEmpty()
        .isSubsetOf(find(RELATIVE_LINK, index));
  }

  /** The cluster that the README has its reader start always has a dead server. */
  @Test
  void theReadmesExampleToleratesADeadServer() throws IOException {
    assertThat(find(EXAMPLE_QUERY, ROOT.resolve("README.md")))
        .isNotEmpty()
        .allMatch(query -> query.contains("tolerate"));
  }

  @Test
  void theReadmesFiguresAreNotOfAReplacedDesign() {
    assertThat(ROOT.resolve("README.md")).content().doesNotContain("d44aaec1");
  }

  @Test
  void theBuildIsNotNumberedAsTheFirstRelease() {
    assertThat(ROOT.resolve("pom.xml"))
        .content()
        .doesNotContainPattern("<artifactId>leeway</artifactId>\\s*<version>0\\.1\\.0<");
  }

  private static List<Path> documents() throws IOException {
    List<Path> documents = new ArrayList<>(markdownIn(ROOT, 1));
    for (String folder : List.of("docs", "journal", "examples")) {
      documents.addAll(markdownIn(ROOT.resolve(folder), Integer.MAX_VALUE));
    }
    return documents;
  }

  private static List<Path> markdownIn(Path folder, int depth) throws IOException {
    try (Stream<Path> files = Files.walk(folder, depth)) {
      return files.filter(file -> file.toString().endsWith(".md")).toList();
    }
  }

  private static boolean resolves(String link, Path document) throws IOException {
    String[] fileAndAnchor = link.split("#", 2);
    Path target = link.startsWith("#") ? document : document.resolveSibling(fileAndAnchor[0]);
    if (!Files.exists(target)) {
      return false;
    }
    return fileAndAnchor.length == 1
        || find(HEADING, target).stream()
            .map(DocumentsTest::anchorOf)
            .anyMatch(fileAndAnchor[1]::equals);
  }

  /** The anchor that GitHub gives a heading. */
  private static String anchorOf(String heading) {
    return heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-');
  }

  private static List<String> find(Pattern pattern, Path document) throws IOException {
    return pattern.matcher(Files.readString(document)).results().map(m -> m.group(1)).toList();
  }
}
