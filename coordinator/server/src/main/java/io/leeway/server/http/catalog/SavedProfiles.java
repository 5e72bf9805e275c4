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
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The servers' profiles in a backup. Without them, an {@code absent} would page after a restore for
 * a server in maintenance, and a tolerance could cover the only holder of a metric.
 *
 * @param records the distinct records in Base64, as a snapshot has them. They hold hashes of names,
 *     which nobody could edit
 * @param servers for each of those records, the ids of the servers that have it
 */
record SavedProfiles(
    String records, @JsonSetter(contentNulls = Nulls.FAIL) List<List<String>> servers) {
  static final SavedProfiles NONE = of(Map.of());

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
    byte[] encoded = new WireWriter().list(byRecord.keySet(), ProfileRecord::write).toBytes();
    return new SavedProfiles(
        Base64.getEncoder().encodeToString(encoded), List.copyOf(byRecord.values()));
  }

  /** It skips any server that has been edited out of the zones. */
  List<Command> commands(List<Backup.SavedZone> zones) {
    Map<String, ProfileRecord> byServer = decode();
    List<Command> commands = new ArrayList<>();
    RecordProfiles.Builder command = null;
    for (Backup.SavedZone zone : zones) {
      for (String id : zone.ids().stream().filter(byServer::containsKey).toList()) {
        command = command == null ? new RecordProfiles.Builder(any -> false) : command;
        command.add(zone.name(), id, byServer.get(id));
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

  private Map<String, ProfileRecord> decode() {
    List<ProfileRecord> decoded;
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(records));
      decoded = WireReader.decode(bytes, in -> in.list(ProfileRecord::read));
    } catch (IllegalArgumentException | MalformedMessageException e) {
      decoded = Collections.emptyList();
    }
    if (decoded.size() != servers.size()) {
      throw new IllegalArgumentException("its profiles are damaged; restore it without them");
    }
    Map<String, ProfileRecord> byServer = new HashMap<>();
    for (int index = 0; index < decoded.size(); index++) {
      ProfileRecord record = decoded.get(index);
      servers.get(index).forEach(id -> byServer.put(id, record));
    }
    return byServer;
  }
}
