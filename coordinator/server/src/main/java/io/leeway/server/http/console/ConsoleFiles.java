package io.leeway.server.http.console;

import static io.vertx.core.http.HttpMethod.GET;

import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiException.Code;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.vertx.core.Future;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the web console's own files. They hold no data: the page gets that from the API. */
public final class ConsoleFiles {
  private static final String FOLDER = "/io/leeway/server/console/";

  /** The chart library's files are in its WebJar, whose version is also in pom.xml. */
  private static final String UPLOT = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

  private static final Map<String, String> LIBRARIES =
      Map.of("lib/uplot.js", UPLOT + "uPlot.esm.js", "lib/uplot.css", UPLOT + "uPlot.min.css");

  /** With no dot but the extension's, a name cannot lead out of the folder. */
  private static final Pattern NAME = Pattern.compile("(?:[a-z]+/)?[a-z-]+\\.(html|js|css|svg)");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml");

  /** Nothing from elsewhere, nothing inline, no string made into markup, and no framing. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
          + "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
          + "require-trusted-types-for 'script'";

  private ConsoleFiles() {}

  public static void addTo(Routes routes) {
    routes.add(GET, "/", request -> serve(request, "index.html", routes));
    routes.add(GET, "/console/:file", request -> serve(request, request.pathPart("file"), routes));
    routes.add(
        GET,
        "/console/:folder/:file",
        request ->
            serve(request, request.pathPart("folder") + "/" + request.pathPart("file"), routes));
  }

  private static Future<Reply> serve(ApiRequest request, String name, Routes routes) {
    request
        .response()
        .putHeader("Content-Security-Policy", POLICY)
        .putHeader("X-Content-Type-Options", "nosniff")
        .putHeader("Referrer-Policy", "no-referrer");
    return routes.offLoop(request, () -> read(name));
  }

  private static Reply read(String name) throws IOException {
    Matcher parts = NAME.matcher(name);
    String resource = LIBRARIES.getOrDefault(name, FOLDER + name);
    try (InputStream file =
        parts.matches() ? ConsoleFiles.class.getResourceAsStream(resource) : null) {
      if (file == null) {
        throw new ApiException(Code.NOT_FOUND, "the console has no such file; it starts at /");
      }
      return new Reply(200, TYPES.getOrDefault(parts.group(1), ""), file.readAllBytes());
    }
  }
}
