package io.leeway.protocol.seal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFileTest {
  @TempDir Path dir;

  @Test
  void aFileThatIsMissingOrHalfWrittenLeavesTheLastKeysInUse() throws IOException {
    KeyRing first = KeyRing.random();
    KeyRing second = KeyRing.random();
    Path path = Files.writeString(dir.resolve("key"), first.text());
    SecretFile<KeyRing> file = SecretFile.watch(path, KeyRing::parse);

    Files.delete(path);
    file.reread();
    Files.writeString(path, second.text().substring(0, 20));
    file.reread();
    assertThat(file.get()).isEqualTo(first);

    Files.writeString(path, second.text());
    file.reread();
    assertThat(file.get()).isEqualTo(second);
  }

  @Test
  void aBadFileIsNamedAtTheStartAndNotQuoted() throws IOException {
    Path path = Files.writeString(dir.resolve("key"), "1 secret");
    assertThatThrownBy(() -> SecretFile.watch(path, KeyRing::parse))
        .hasMessageContaining(path.toString())
        .hasMessageNotContaining("secret");
  }
}
