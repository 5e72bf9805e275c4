package io.leeway.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the links in the repository's Markdown files, and the journal's index and tests. */
class DocumentsTest {
  private static final Path ROOT = Path.of("..");

  /** The target of a Markdown link. One with a colon is a URL, and is not checked. */
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):\\s]+)\\)");

  private static final Pattern HEADING = Pattern.compile("^#+ (.*)$", Pattern.MULTILINE);

  private static final Pattern EXAMPLE_QUERY = Pattern.compile("query add \\w+ '([^']+)'");

  /** A class of tests, alone or with a method, or the beginning of a method's name. */
  private static final Pattern NAMED_TEST =
      Pattern.compile("`([A-Z]\\w*[a-z0-9](?:Test|IT))\\b(?:\\.(?!java\\b)([a-z]\\w*))?");

  /** Begins the last paragraph of an entry whose earlier text names tests that have gone. */
  private static final String TEST_TODAY = "**Test today.**";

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

  @Test
  void everyTestThatABugsEntryNamesExists() throws IOException {
    Map<String, String> sources = sourcesOfTestsByClass();
    List<String> missing = new ArrayList<>();
    for (Path entry : markdownIn(ROOT.resolve("journal/bugs"), 1)) {
      String text = Files.readString(entry);
      Matcher named = NAMED_TEST.matcher(text.substring(Math.max(0, text.indexOf(TEST_TODAY))));
      while (named.find()) {
        String source = sources.get(named.group(1));
        if (source == null || (named.group(2) != null && !source.contains(" " + named.group(2)))) {
          missing.add(entry.getFileName() + " names " + named.group().substring(1));
        }
      }
    }
    assertThat(missing).isEmpty();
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

  /** Classes of one name, in different modules, are joined. */
  private static Map<String, String> sourcesOfTestsByClass() throws IOException {
    Map<String, String> sources = new HashMap<>();
    Files.walkFileTree(
        ROOT,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
            return Stream.of("target", "node_modules", ".git").anyMatch(folder::endsWith)
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            String name = file.getFileName().toString();
            if (name.endsWith("Test.java") || name.endsWith("IT.java")) {
              sources.merge(name.replace(".java", ""), Files.readString(file), String::concat);
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return sources;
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
