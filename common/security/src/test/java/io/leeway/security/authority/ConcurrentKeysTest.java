package io.leeway.security.authority;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.security.Access;
import io.leeway.security.CertifiedKey;
import io.leeway.security.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentKeysTest {
  private static final int PROCESSES = 3;
  private static final int TOKENS_EACH = 30;

  @TempDir Path dir;

  /** Issues tokens and revokes every other one, from the moment that its input ends. */
  static final class Operator {
    private Operator() {}

    public static void main(String[] args) throws IOException {
      KeyFolder folder = new KeyFolder(Path.of(args[0]));
      Authority.open(folder).tokens();
      System.out.println();
      System.in.readAllBytes();
      for (int i = 0; i < TOKENS_EACH; i++) {
        Authority.open(folder).issueToken(new Tokens.Holder(args[1] + i, Access.READ));
        if (i % 2 == 1) {
          Authority.open(folder).revokeToken(args[1] + i);
        }
      }
    }
  }

  @Test
  void processesThatRunAtOnceLoseNoTokenAndNoRevocation() throws Exception {
    Authority authority = Authority.initialise(new KeyFolder(dir), List.of("127.0.0.1"));
    List<Process> operators = new ArrayList<>();
    List<String> expected = new ArrayList<>(List.of("admin"));
    for (int number = 0; number < PROCESSES; number++) {
      String prefix = "operator" + number + "-";
      operators.add(startOperator(prefix));
      for (int i = 0; i < TOKENS_EACH; i += 2) {
        expected.add(prefix + i);
      }
    }

    for (Process operator : operators) {
      assertThat(operator.getInputStream().read()).as("it is ready").isNotNegative();
    }
    for (Process operator : operators) {
      operator.getOutputStream().close();
    }
    for (Process operator : operators) {
      assertThat(operator.waitFor()).isZero();
    }

    assertThat(authority.tokens().holders())
        .map(Tokens.Holder::name)
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void aCommandThatBeganBeforeARotationDoesNotUndoIt() throws IOException {
    KeyFolder folder = new KeyFolder(dir);
    Authority early = Authority.initialise(folder, List.of("127.0.0.1"));
    Authority.open(folder).rotateCertificates(Rotation.ADD);

    Path relay = early.issueRelay("ams", List.of());

    assertThat(CertifiedKey.parseAll(Files.readString(folder.authorityKey()))).hasSize(2);
    assertThat(relay.resolve("ca.pem")).hasSameTextualContentAs(folder.authorityCertificate());
  }

  private Process startOperator(String prefix) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Operator.class.getName(),
            dir.toString(),
            prefix)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }
}
