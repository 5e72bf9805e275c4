package io.leeway.catalog.state;

import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Changes the profiles that the catalog remembers of some servers. It makes no new version of the
 * roster.
 *
 * @param profiles those that the changes name, but for any that the writer's catalog already had
 * @param isRestore whether it adds to what each server has, instead of replacing that
 */
public record RecordProfiles(List<Profile> profiles, List<Change> changes, boolean isRestore)
    implements Command {
  /**
   * One server's new profile. It is skipped if no profile has that key.
   *
   * @param key null removes the profile, which outlasts its server until then
   */
  public record Change(String zone, String server, @Nullable Long key) {
    private void write(WireWriter out) {
      out.shared(zone, (name, o) -> o.text(name)).text(server);
      out.optional(key, (value, o) -> o.shared(value, (it, to) -> to.fixed64(it)));
    }

    private static Change read(WireReader in) {
      return new Change(
          in.shared(String.class, WireReader::text),
          in.text(),
          in.optional(i -> i.shared(Long.class, WireReader::fixed64)));
    }
  }

  /** Gathers changes until they are enough for one entry of the log. */
  public static final class Builder {
    private static final int FULL_BYTES = 200_000;

    private final Predicate<Profile> isStored;
    private final Set<Profile> profiles = new LinkedHashSet<>();
    private final List<Change> changes = new ArrayList<>();
    private long bytes;

    public Builder(Predicate<Profile> isStored) {
      this.isStored = isStored;
    }

    /** Adds a zone's changes, by server, for as long as there is room. */
    public void add(String zone, Iterable<Map.Entry<String, @Nullable Profile>> byServer) {
      for (Map.Entry<String, @Nullable Profile> entry : byServer) {
        if (isFull()) {
          break;
        }
        add(zone, entry.getKey(), entry.getValue());
      }
    }

    public void add(String zone, String server, @Nullable Profile profile) {
      changes.add(new Change(zone, server, profile == null ? null : profile.key()));
      bytes += server.length() + Long.BYTES;
      if (profile != null && !isStored.test(profile) && profiles.add(profile)) {
        bytes += profile.bytes();
      }
    }

    public boolean isFull() {
      return bytes >= FULL_BYTES;
    }

    public RecordProfiles build(boolean isRestore) {
      return new RecordProfiles(List.copyOf(profiles), List.copyOf(changes), isRestore);
    }
  }

  @Override
  public void write(WireWriter out) {
    out.list(profiles, Profile::write).list(changes, Change::write).flag(isRestore);
  }

  static RecordProfiles read(WireReader in) {
    return new RecordProfiles(in.list(Profile::read), in.list(Change::read), in.flag());
  }
}
