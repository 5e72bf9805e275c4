package io.leeway.workload;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** The file sources.csv, whose columns are id, phase_ms, site and any further labels. */
final class SourcesCsv {
  private static final String PHASE = "phase_ms";
  private static final CsvMapper CSV =
      CsvMapper.builder()
          .enable(CsvParser.Feature.WRAP_AS_ARRAY, CsvParser.Feature.SKIP_EMPTY_LINES)
          .build();

  private SourcesCsv() {}

  /** Row by row, since a million rows as text would take several times the fleet's memory. */
  static List<Server> read(Path file) throws IOException {
    try (MappingIterator<List<String>> rows =
        CSV.readerForListOf(String.class).readValues(file.toFile())) {
      List<String> names = rows.hasNextValue() ? rows.nextValue() : List.of();
      if (!names.containsAll(List.of(Server.ID, PHASE, Server.SITE)) || !rows.hasNextValue()) {
        throw new IOException(file + " needs the header id,phase_ms,site and at least one server");
      }
      List<String> header = names.stream().map(WorkloadFolder::identifier).toList();
      List<Server> servers = new ArrayList<>();
      while (rows.hasNextValue()) {
        List<String> row = rows.nextValue();
        if (row.size() != header.size()) {
          throw new IOException(file + ": " + row + " does not match the header " + header);
        }
        servers.add(server(header, row));
      }
      return servers;
    }
  }

  private static Server server(List<String> header, List<String> row) {
    Map<String, String> labels = new HashMap<>();
    for (int column = 0; column < header.size(); column++) {
      labels.put(header.get(column), row.get(column).intern());
    }
    labels.remove(Server.ID);
    labels.remove(PHASE);
    long phaseUs = (long) Math.ceil(Double.parseDouble(row.get(header.indexOf(PHASE))) * 1_000);
    return new Server(row.get(header.indexOf(Server.ID)), phaseUs, Map.copyOf(labels));
  }

  static void write(Path file, Fleet fleet) throws IOException {
    List<String> header = new ArrayList<>(List.of(Server.ID, PHASE, Server.SITE));
    new TreeSet<>(fleet.server(0).labels().keySet())
        .stream().filter(label -> !label.equals(Server.SITE)).forEach(header::add);
    try (SequenceWriter out = CSV.writer().writeValues(file.toFile())) {
      out.write(header);
      for (Server server : fleet.servers()) {
        String phaseMs = String.valueOf(server.phaseUs() / 1_000.0);
        out.write(header.stream().map(c -> c.equals(PHASE) ? phaseMs : server.label(c)).toList());
      }
    }
  }
}
