package io.leeway.cli.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactory.Feature;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Reads what Prometheus's file and HTTP service discovery read, and joins it into one document. */
final class DiscoveryFiles {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(30);

  /** Label names could be chosen to overflow Jackson's table of field names, so it keeps none. */
  private static final ObjectMapper JSON =
      new ObjectMapper(JsonFactory.builder().disable(Feature.CANONICALIZE_FIELD_NAMES).build())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final HttpClient http =
      HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();
  private final Duration fetchTimeout;

  DiscoveryFiles() {
    this(FETCH_TIMEOUT);
  }

  DiscoveryFiles(Duration fetchTimeout) {
    this.fetchTimeout = fetchTimeout;
  }

  /** Fails unless every one of the files and URLs holds a list, since a part is no inventory. */
  String read(List<String> places) throws InterruptedException {
    ArrayNode groups = JSON.createArrayNode();
    for (String place : places) {
      try {
        if (!(parse(place) instanceof ArrayNode some)) {
          throw new IOException("it is not a list of target groups");
        }
        groups.addAll(some);
      } catch (IOException e) {
        throw new CommandFailure(
            Exit.FAILED,
            "cannot read %s, so the last inventory stays: %s".formatted(place, describe(e)));
      }
    }
    return groups.toString();
  }

  private JsonNode parse(String place) throws IOException, InterruptedException {
    if (place.startsWith("http://") || place.startsWith("https://")) {
      return JSON.readTree(fetch(URI.create(place)));
    }
    byte[] content = Files.readAllBytes(Path.of(place));
    boolean isYaml = place.endsWith(".yml") || place.endsWith(".yaml");
    return isYaml ? YamlTargets.read(content) : JSON.readTree(content);
  }

  /** A request's own timeout would stop counting at the headers, and miss a stalled body. */
  private byte[] fetch(URI address) throws IOException, InterruptedException {
    Future<HttpResponse<byte[]>> exchange =
        http.sendAsync(
            HttpRequest.newBuilder(address).build(), HttpResponse.BodyHandlers.ofByteArray());
    try {
      HttpResponse<byte[]> response = exchange.get(fetchTimeout.toMillis(), TimeUnit.MILLISECONDS);
      if (response.statusCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException("HTTP " + response.statusCode());
      }
      return response.body();
    } catch (TimeoutException e) {
      throw new IOException("no whole reply came in " + fetchTimeout.toSeconds() + " s", e);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } finally {
      exchange.cancel(true);
    }
  }

  private static String describe(IOException failure) {
    if (failure instanceof JsonProcessingException damaged) {
      JsonLocation where = damaged.getLocation();
      return "it is damaged" + (where == null ? "" : " at line " + where.getLineNr());
    }
    return failure instanceof NoSuchFileException
        ? "there is no such file"
        : Objects.toString(failure.getMessage(), failure.toString());
  }
}
