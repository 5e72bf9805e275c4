package io.leeway.daemon.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.leeway.daemon.input.Input;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CaFileTest {
  private static final String PASSWORD = "for-a-test";

  @TempDir Path folder;

  @Test
  void aPageOverHttpsIsReadOnlyIfItsAuthorityIsTrusted() throws Exception {
    keytool("-genkeypair -keyalg EC -dname CN=page -ext san=ip:127.0.0.1");
    keytool("-exportcert -rfc -file ca.pem");
    HttpsServer server = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(serversContext()));
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 5);
          exchange.getResponseBody().write("ok 5\n".getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      input(server, "ca_file='ca.pem'").check();
      assertThatIOException().isThrownBy(input(server, "")::check).withMessageContaining("certif");
      assertThatIOException()
          .isThrownBy(input(server, "ca_file='typo.pem'")::check)
          .withMessageContaining("typo.pem must be");
    } finally {
      server.stop(0);
    }
  }

  private Input input(HttpsServer server, String more) {
    String text =
        "id='a'\nrelays=['r:1']\n[[prometheus]]\nurl='https://127.0.0.1:%d'\ntimeout='1m'\n%s";
    return new ConfigFile(folder, address -> address)
        .parse(text.formatted(server.getAddress().getPort(), more))
        .inputs()
        .get(0);
  }

  private SSLContext serversContext() throws Exception {
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(
        KeyStore.getInstance(folder.resolve("keys").toFile(), PASSWORD.toCharArray()),
        PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    return context;
  }

  private void keytool(String options) throws Exception {
    List<String> command =
        new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
    command.addAll(List.of((options + " -keystore keys -storepass " + PASSWORD).split(" ")));
    assertThat(new ProcessBuilder(command).directory(folder.toFile()).start().waitFor()).isZero();
  }
}
