package io.leeway.server.alerting;

import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.PageChange;
import io.leeway.protocol.seal.WholeFiles;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the firings that page without their rows, so that they outlast a restart of every
 * coordinator. The file exists only while there are some. It has two lines: the format's version,
 * the time and the firings in Base64, and then the CRC-32C of those bytes.
 */
final class PagesFile {
  /** The version in which its layout last changed. */
  private static final int FORMAT = 14;

  /** This version has the rows alone, without the texts of their queries. */
  private static final int FORMAT_WITHOUT_TEXTS = 13;

  private static final Logger LOG = LoggerFactory.getLogger(PagesFile.class);

  /** The same pages are saved again this often, since the file expires as they would. */
  private static final long RENEWAL_US = CatalogTimes.PAGE_VALIDITY_US / 24;

  private final Path file;
  private List<Firing> saved = List.of();
  private long savedAtUs;
  private boolean isFailing;

  PagesFile(Path stateDir) {
    this.file = stateDir.resolve("pages");
  }

  /** Hands over the saved pages, if there are any, and the time at which they expire. */
  void restore(ObjLongConsumer<List<Firing>> reader) {
    if (!Files.exists(file)) {
      return;
    }
    try {
      String text = Files.readString(file);
      byte[] bytes = Base64.getDecoder().decode(text.lines().findFirst().orElse(""));
      WireReader.require(text.equals(textOf(bytes)), "a wrong checksum");
      WireReader in = WireReader.ofTrusted(bytes);
      long format = in.unsigned();
      WireReader.require(format == FORMAT || format == FORMAT_WITHOUT_TEXTS, "another version");
      savedAtUs = in.signed();
      saved =
          format == FORMAT
              ? Firing.readAll(in)
              : PageChange.Write.read(in).rows().stream().map(Firing::of).toList();
      reader.accept(saved, savedAtUs + CatalogTimes.PAGE_VALIDITY_US);
    } catch (IOException | IllegalArgumentException | MalformedMessageException e) {
      LOG.warn("Cannot read {}, so the pages in it will expire: {}", file, e.toString());
    }
  }

  /** A disk that fails must hold up no page, so that is only logged, and tried again next time. */
  void save(List<Firing> rows, long nowUs) {
    if (rows.equals(saved) && (rows.isEmpty() || Math.abs(nowUs - savedAtUs) < RENEWAL_US)) {
      return;
    }
    try {
      if (rows.isEmpty()) {
        Files.deleteIfExists(file);
      } else {
        WireWriter out = new WireWriter().unsigned(FORMAT).signed(nowUs);
        Firing.writeAll(rows, out);
        WholeFiles.createParents(file);
        WholeFiles.writeDurably(file, textOf(out.toBytes()));
      }
      saved = rows;
      savedAtUs = nowUs;
      isFailing = false;
    } catch (IOException e) {
      if (!isFailing) {
        LOG.warn("Cannot save the pages that the catalog lacks in {}: {}", file, e.toString());
      }
      isFailing = true;
    }
  }

  private static String textOf(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return Base64.getEncoder().encodeToString(bytes) + "\n" + checksum.getValue() + "\n";
  }
}
