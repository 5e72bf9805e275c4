package io.leeway.server.http.catalog;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.Base64Variant;
import com.fasterxml.jackson.core.Base64Variants;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.RecordProfiles;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.profile.ZoneProfiles;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The servers' profiles in a backup. Without them, an {@code absent} would page after a restore for
 * a server in maintenance, and a tolerance could cover the only holder of a metric.
 *
 * @param records the distinct records as a snapshot has them, in Base64. They hold hashes of names,
 *     which nobody could edit. The records of retired servers follow them, if there are any. The
 *     bytes are cut into pieces, since readers of JSON limit a text's length. Before format 4 they
 *     were one text
 * @param servers for each of those records, the ids of the servers that have it
 */
record SavedProfiles(
    @JsonDeserialize(using = SavedProfiles.Pieces.class) List<byte[]> records,
    @JsonSetter(contentNulls = Nulls.FAIL) List<List<String>> servers) {
  static final SavedProfiles NONE = of(Map.of());

  /** Decodes each text as it is read, so that none is held as text, whatever its length. */
  static final class Pieces extends JsonDeserializer<List<byte[]>> {
    @Override
    public List<byte[]> deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      Base64Variant base64 = Base64Variants.MIME_NO_LINEFEEDS.withPaddingAllowed();
      if (!parser.isExpectedStartArrayToken()) {
        return List.of(parser.getBinaryValue(base64));
      }
      List<byte[]> pieces = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        pieces.add(parser.getBinaryValue(base64));
      }
      return pieces;
    }
  }

  /** A retired server's record shows that one in maintenance was not the last with its series. */
  private record Retired(String zone, String server, ProfileRecord record) {
    void write(WireWriter out) {
      record.write(out.text(zone).text(server));
    }

    static Retired read(WireReader in) {
      return new Retired(in.text(), in.text(), ProfileRecord.read(in));
    }
  }

  private record Decoded(List<ProfileRecord> records, List<Retired> retired) {
    static Decoded read(WireReader in) {
      return new Decoded(
          in.list(ProfileRecord::read), in.hasRemaining() ? in.list(Retired::read) : List.of());
    }
  }

  static SavedProfiles of(Map<Zone, ZoneProfiles> byZone) {
    Map<ProfileRecord, List<String>> byRecord = new LinkedHashMap<>();
    byZone.forEach(
        (zone, profiles) ->
            zone.members()
                .forEach(
                    member -> {
                      ProfileRecord record = profiles.of(member.id());
                      if (record != null) {
                        byRecord.computeIfAbsent(record, it -> new ArrayList<>()).add(member.id());
                      }
                    }));
    List<Retired> retired = new ArrayList<>();
    byZone.forEach(
        (zone, profiles) ->
            new TreeMap<>(profiles.retired())
                .forEach((id, record) -> retired.add(new Retired(zone.name(), id, record))));
    List<byte[]> pieces =
        WireWriter.inPieces(
            out -> {
              out.list(byRecord.keySet(), ProfileRecord::write);
              if (!retired.isEmpty()) {
                out.list(retired, Retired::write);
              }
            });
    return new SavedProfiles(pieces, List.copyOf(byRecord.values()));
  }

  /** It skips any server that has been edited out of the zones. */
  List<Command> commands(List<Backup.SavedZone> zones) {
    Decoded decoded = decode();
    Map<String, ProfileRecord> byServer = new HashMap<>();
    for (int index = 0; index < servers.size(); index++) {
      ProfileRecord record = decoded.records().get(index);
      servers.get(index).forEach(id -> byServer.put(id, record));
    }
    List<Command> commands = new ArrayList<>();
    RecordProfiles.Builder command = null;
    for (Backup.SavedZone zone : zones) {
      Map<String, ProfileRecord> ofZone = new LinkedHashMap<>();
      decoded.retired().stream()
          .filter(one -> one.zone().equals(zone.name()))
          .forEach(one -> ofZone.put(one.server(), one.record()));
      zone.ids().stream()
          .filter(byServer::containsKey)
          .forEach(id -> ofZone.put(id, byServer.get(id)));
      for (Map.Entry<String, ProfileRecord> one : ofZone.entrySet()) {
        command = command == null ? new RecordProfiles.Builder(any -> false) : command;
        command.add(zone.name(), one.getKey(), one.getValue());
        if (command.isFull()) {
          commands.add(command.build(/* isRestore= */ true));
          command = null;
        }
      }
    }
    if (command != null) {
      commands.add(command.build(/* isRestore= */ true));
    }
    return commands;
  }

  private Decoded decode() {
    Decoded decoded;
    ByteBuffer joined = ByteBuffer.allocate(records.stream().mapToInt(one -> one.length).sum());
    records.forEach(joined::put);
    try {
      decoded = WireReader.decode(joined.flip(), Decoded::read);
    } catch (IllegalArgumentException | MalformedMessageException e) {
      decoded = new Decoded(List.of(), List.of());
    }
    if (decoded.records().size() != servers.size()) {
      throw new IllegalArgumentException("its profiles are damaged; restore it without them");
    }
    return decoded;
  }
}
