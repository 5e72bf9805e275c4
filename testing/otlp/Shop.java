import io.opentelemetry.api.metrics.DoubleHistogram;
import io.opentelemetry.api.metrics.Meter;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;

/** A program with OpenTelemetry's SDK for Java as it comes. It counts what shop.js does. */
public class Shop {
  public static void main(String[] arguments) throws InterruptedException {
    Meter meter =
        AutoConfiguredOpenTelemetrySdk.initialize().getOpenTelemetrySdk().getMeter("shop");
    long startNs = System.nanoTime();
    meter.gaugeBuilder("queue.depth").buildWithCallback(depth -> depth.record(1_000));
    meter
        .counterBuilder("sent")
        .setUnit("By")
        .buildWithCallback(sent -> sent.record((System.nanoTime() - startNs) / 1_000_000));
    DoubleHistogram took = meter.histogramBuilder("took").setUnit("ms").build();
    while (true) {
      took.record(30);
      Thread.sleep(20);
    }
  }
}
