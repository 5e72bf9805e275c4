package io.leeway.server.http.catalog;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.RecordProfiles;
import io.leeway.model.profile.ProfileRecord;
import io.leeway.model.profile.ZoneProfiles;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The servers' profiles in a backup. Without them, an {@code absent} would page after a restore for
 * a server in maintenance, and a tolerance could cover the only holder of a metric.
 *
 * @param records the distinct records in Base64, as a snapshot has them. They hold hashes of names,
 *     which nobody could edit. The records of retired servers follow them, if there are any
 * @param servers for each of those records, the ids of the servers that have it
 */
record SavedProfiles(
    String records, @JsonSetter(contentNulls = Nulls.FAIL) List<List<String>> servers) {
  static final SavedProfiles NONE = of(Map.of());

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
    WireWriter out = new WireWriter().list(byRecord.keySet(), ProfileRecord::write);
    byte[] encoded = (retired.isEmpty() ? out : out.list(retired, Retired::write)).toBytes();
    return new SavedProfiles(
        Base64.getEncoder().encodeToString(encoded), List.copyOf(byRecord.values()));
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
    try {
      decoded =
          WireReader.decode(ByteBuffer.wrap(Base64.getDecoder().decode(records)), Decoded::read);
    } catch (IllegalArgumentException | MalformedMessageException e) {
      decoded = new Decoded(List.of(), List.of());
    }
    if (decoded.records().size() != servers.size()) {
      throw new IllegalArgumentException("its profiles are damaged; restore it without them");
    }
    return decoded;
  }
}
