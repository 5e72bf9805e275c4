package io.leeway.link.evidence;

import static io.leeway.protocol.wire.WireReader.require;
import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.ExpressionDigest.Group;
import io.leeway.link.evidence.ExpressionDigest.Question;
import io.leeway.link.evidence.ExpressionDigest.Tally;
import io.leeway.link.evidence.ExpressionDigest.UnknownSources;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyPool;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads what a {@link TallyEncoder} wrote. It must be given all of a session's digests, in order.
 */
public final class TallyDecoder {
  /** An element can take one byte on the wire and fifty in memory. */
  private static final int MAX_ELEMENTS = 2_000_000;

  private final List<Question> questions = new ArrayList<>();
  private final List<Positions> groups = new ArrayList<>();
  private final List<Key> keys = new ArrayList<>();
  private final Map<Positions, Group> lastRead = new HashMap<>();
  private int bytesOfNames;
  private int groupsWithValues;

  /** Throws {@link io.leeway.protocol.wire.MalformedMessageException}, which ends the session. */
  public List<Group> decode(ExpressionDigest digest, KeyPool pool) {
    groupsWithValues = 0;
    List<Group> reported = digest.body().decode(MAX_ELEMENTS, in -> read(in, pool));
    require(groupsWithValues == digest.groups(), "a digest miscounts its groups");
    return reported;
  }

  private List<Group> read(WireReader in, KeyPool pool) {
    if (in.flag()) {
      questions.clear();
      groups.clear();
      keys.clear();
      lastRead.clear();
      bytesOfNames = 0;
    }
    require(bytesOfNames <= TallyEncoder.MAX_BYTES_OF_NAMES, "a session has too many names");
    require(groups.size() <= TallyEncoder.MAX_GROUPS, "a session has too many groups");
    Bytes names = Bytes.read(in);
    bytesOfNames += names.length();
    questions.addAll(names.decode(MAX_ELEMENTS, from -> readNames(from, pool)));
    return in.list(this::readGroup);
  }

  /** Takes in the new groups and keys, and returns the new questions. */
  private List<Question> readNames(WireReader in, KeyPool pool) {
    List<Question> added = in.list(Question::read);
    groups.addAll(in.list(Positions::read));
    keys.addAll(in.list(from -> pool.intern(Key.read(from))));
    return added;
  }

  private Group readGroup(WireReader in) {
    int head = in.index();
    require(head / 2 < groups.size(), "an unknown group");
    Positions sources = groups.get(head / 2);
    // A short number stands for many members, each of which costs the reader work.
    in.countElements(sources.size());
    if (head % 2 == 1) {
      Group last = lastRead.get(sources);
      require(last != null, "a group is unchanged that was never sent");
      return requireNonNull(last);
    }
    Group group = new Group(sources, Positions.read(in), in.list(this::readTally));
    TallyEncoder.remember(group, lastRead);
    groupsWithValues++;
    return group;
  }

  private Tally readTally(WireReader in) {
    int head = in.index();
    require(head / 2 < questions.size(), "an unknown question");
    KeyedSummary summary = KeyedSummary.read(in, keys);
    return new Tally(
        questions.get(head / 2),
        summary,
        head % 2 == 0 ? List.of() : in.list(UnknownSources::read));
  }
}
