package io.leeway.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.simulation.invariant.Violation;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * The whole system with a bug planted in it. A patched copy of one production source file is
 * compiled and put first on the class path of a loader of its own, so production code needs no
 * switch.
 */
final class Mutant implements AutoCloseable {
  /**
   * Replaces some code, which must occur exactly once. White space does not matter.
   *
   * @param type a class under io.leeway, such as "coordinator.answer.TermResult"
   */
  record Patch(String type, String code, String replacement) {
    Path file() {
      Path source = Path.of("src/main/java/io/leeway", type.replace('.', '/') + ".java");
      return MODULES.stream()
          .map(module -> Path.of("../..", module).resolve(source))
          .filter(Files::exists)
          .findFirst()
          .orElseThrow(() -> new AssertionError(type + " has moved: plant the same bug there"));
    }

    String applyTo(String source) {
      String spaced =
          code.replaceAll("\\s", "")
              .chars()
              .mapToObj(c -> Pattern.quote(Character.toString(c)))
              .collect(Collectors.joining("\\s*"));
      String[] parts = source.split(spaced, -1);
      assertThat(parts.length - 1)
          .as("how often %s has `%s`; if it has moved, plant the same bug there", type, code)
          .isEqualTo(1);
      return parts[0] + replacement + parts[1];
    }
  }

  private static final List<String> MODULES =
      List.of(
          "agent/library",
          "catalog/state",
          "common/link",
          "common/model",
          "common/protocol",
          "coordinator/core",
          "relay");

  private static final String CLASS_PATH = System.getProperty("java.class.path");

  private final URLClassLoader loader;

  Mutant(Patch patch, Path scratch) throws IOException {
    compile(patch, scratch);
    List<URL> urls = new ArrayList<>(List.of(scratch.toUri().toURL()));
    for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    this.loader =
        new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  /** The invariant that a seed breaks, if any. */
  Optional<String> brokenBy(long seed, Inputs inputs, Set<Hardship> hardships)
      throws ReflectiveOperationException {
    Set<Object> harsher = new HashSet<>();
    for (Hardship hardship : hardships) {
      harsher.add(patched(hardship));
    }
    Object size = patched(ClusterSize.SMALL);
    Object kind = patched(inputs);
    Method run =
        loader
            .loadClass(Trial.class.getName())
            .getMethod(
                "run", long.class, size.getClass(), kind.getClass(), Set.class, Consumer.class);
    List<?> failures =
        (List<?>) field(run.invoke(null, seed, size, kind, harsher, null), "failures");
    return failures.isEmpty()
        ? Optional.empty()
        : Optional.of((String) field(failures.get(0), "invariant"));
  }

  /** The same constant, as the patched classes know it. */
  private Object patched(Enum<?> constant) throws ReflectiveOperationException {
    return loader.loadClass(constant.getClass().getName()).getField(constant.name()).get(null);
  }

  /** The invariant that a script breaks, if any. */
  Optional<String> brokenBy(Class<? extends Runnable> script) throws ReflectiveOperationException {
    Runnable patched = (Runnable) loader.loadClass(script.getName()).getConstructor().newInstance();
    try {
      patched.run();
      return Optional.empty();
    } catch (RuntimeException e) {
      if (!e.getClass().getName().equals(Violation.class.getName())) {
        throw e;
      }
      return Optional.of((String) field(e, "invariant"));
    }
  }

  @Override
  public void close() throws IOException {
    loader.close();
  }

  /** The loader's records are not of the classes that this one knows by the same names. */
  private static Object field(Object record, String name) throws ReflectiveOperationException {
    return record.getClass().getMethod(name).invoke(record);
  }

  private static void compile(Patch patch, Path scratch) throws IOException {
    Path copy = scratch.resolve(patch.file().getFileName());
    Files.writeString(copy, patch.applyTo(Files.readString(patch.file())));
    String[] arguments = {
      "-proc:none", "-cp", CLASS_PATH, "-d", scratch.toString(), copy.toString()
    };
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status = ToolProvider.getSystemJavaCompiler().run(null, null, errors, arguments);
    assertThat(status).as("the patched copy compiles: %s", errors).isZero();
  }
}
