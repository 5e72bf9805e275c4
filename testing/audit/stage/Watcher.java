import io.leeway.client.Answer;
import io.leeway.client.LeewayClient;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;

/** Watches through the Java client, and records each answer. It runs until killed. */
public final class Watcher {
  /**
   * The arguments are its name, the record's file, the authority, the token, the coordinators and
   * the queries. The listener of the one named "thrower" throws an Error at each withdrawal.
   */
  public static void main(String[] args) throws Exception {
    String name = args[0];
    PrintStream record = new PrintStream(new FileOutputStream(args[1]), true);
    List<URI> coordinators = Stream.of(args[4].split(",")).map(URI::create).toList();
    LeewayClient client =
        LeewayClient.builder(coordinators).authority(Path.of(args[2])).token(args[3]).build();
    client.watch(
        List.of(args[5].split(",")),
        answer -> {
          record.print(lineOf(name, answer));
          if (name.equals("thrower") && Answer.EXPIRED.equals(answer.reason())) {
            throw new AssertionError("a bug in the listener");
          }
        });
    Thread.currentThread().join();
  }

  private static String lineOf(String name, Answer answer) {
    long nowUs = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    return """
        {"kind": "java answer", "actor": "%s", "at_us": %d, "query": "%s", "status": "%s", \
        "expires_us": %d}
        """
        .formatted(name, nowUs, answer.query(), answer.status(), answer.expiresUs());
  }
}
