package io.leeway.bench.local;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, unit = SECONDS)
class ChildTest {
  @TempDir Path folder;

  /** Starts a child, stops it, says which it is, and waits to be killed. */
  static final class Parent {
    public static void main(String[] args) throws IOException, InterruptedException {
      Path log = Path.of(args[0]);
      Child child = shell("echo running; exec sleep 120", log);
      while (Files.size(log) == 0) {
        Thread.sleep(10);
      }
      child.pause();
      System.out.println(child.pid());
      Thread.sleep(120_000);
    }
  }

  @Test
  void aStoppedChildDiesWithAParentThatIsKilled() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process parent =
        new ProcessBuilder(java, "-cp", classPath, Parent.class.getName(), folder + "/log").start();
    ProcessHandle child =
        ProcessHandle.of(Long.parseLong(parent.inputReader().readLine())).orElseThrow();
    assertThat(child.info().command()).isPresent();

    parent.destroyForcibly();

    // An orphan may linger as a zombie where nobody reaps it, but then it has no command.
    while (child.info().command().isPresent()) {
      Thread.sleep(10);
    }
  }

  @Test
  void aChildThatFailsIsReportedWithItsLastWords() throws Exception {
    Child child = shell("echo no such luck; exit 3", folder.resolve("log"));
    while (child.isAlive()) {
      Thread.sleep(10);
    }

    assertThatThrownBy(child::check).hasMessageContainingAll("status 3", "no such luck");
  }

  @Test
  void aChildThatWasKilledOnPurposeIsNoFailureAndComesBack() throws IOException {
    Child child = shell("exec sleep 120", folder.resolve("log"));

    child.kill();
    child.check();
    child.restart();

    assertThat(child.isAlive()).isTrue();
    child.kill();
  }

  private static Child shell(String script, Path log) throws IOException {
    return new Child(ProcessRole.FLEET, "name", List.of("sh", "-c", script), List.of(), log);
  }
}
