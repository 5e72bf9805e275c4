package io.leeway.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * The whole system with a bug planted in it. Patched copies of production source files are compiled
 * and put first on the class path of a loader of their own, so production code needs no switch.
 */
final class Mutant implements AutoCloseable {
  /**
   * Replaces some code, which must occur exactly once. White space does not matter.
   *
   * @param type a class under io.leeway, such as "core.answer.Finding"
   */
  record Patch(String type, String code, String replacement) {
    Path file() {
      String module = "leeway-" + type.substring(0, type.indexOf('.'));
      return Path.of("..", module, "src/main/java/io/leeway", type.replace('.', '/') + ".java");
    }

    String applyTo(String source) {
      String spaced =
          code.replaceAll("\\s", "")
              .chars()
              .mapToObj(c -> java.util.regex.Pattern.quote(Character.toString(c)))
              .collect(Collectors.joining("\\s*"));
      String[] parts = source.split(spaced, -1);
      assertThat(parts.length - 1)
          .as("how often %s has `%s`; if it has moved, plant the same bug there", type, code)
          .isEqualTo(1);
      return parts[0] + replacement + parts[1];
    }
  }

  private static final String CLASS_PATH = System.getProperty("java.class.path");

  private final URLClassLoader loader;

  Mutant(List<Patch> patches, Path scratch) throws IOException {
    compile(patches, scratch);
    List<URL> urls = new ArrayList<>(List.of(scratch.toUri().toURL()));
    for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    this.loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  /** The invariant that a seed breaks, if any. */
  Optional<String> brokenBy(long seed) throws ReflectiveOperationException {
    Method run =
        loader.loadClass(Trial.class.getName()).getMethod("run", long.class, Consumer.class);
    Object failure = ((Optional<?>) run.invoke(null, seed, null)).orElse(null);
    return failure == null
        ? Optional.empty()
        : Optional.of((String) failure.getClass().getMethod("invariant").invoke(failure));
  }

  @Override
  public void close() throws IOException {
    loader.close();
  }

  private static void compile(List<Patch> patches, Path scratch) throws IOException {
    Set<String> copies = new TreeSet<>();
    for (Patch patch : patches) {
      Path copy = scratch.resolve(patch.file().getFileName());
      Path original = copies.add(copy.toString()) ? patch.file() : copy;
      Files.writeString(copy, patch.applyTo(Files.readString(original)));
    }
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", CLASS_PATH, "-d", scratch.toString()));
    arguments.addAll(copies);
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, arguments.toArray(String[]::new));
    assertThat(status).as("the patched copy compiles: %s", errors).isZero();
  }
}
