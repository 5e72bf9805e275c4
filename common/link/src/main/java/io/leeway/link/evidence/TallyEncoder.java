package io.leeway.link.evidence;

import io.leeway.link.evidence.ExpressionDigest.Group;
import io.leeway.link.evidence.ExpressionDigest.Question;
import io.leeway.link.evidence.ExpressionDigest.Tally;
import io.leeway.link.evidence.ExpressionDigest.UnknownSources;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.Dictionary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes one session's {@link ExpressionDigest expression digests}. Each question, group and key is
 * spelt out once, and numbered, and a group that has not changed is only named. So every digest
 * must be sent, in order, or the session must end.
 *
 * <pre>
 * whether the dictionaries were emptied | new questions | new groups | new keys | the groups' tallies
 * </pre>
 */
public final class TallyEncoder {
  /** The dictionaries are emptied once their names have taken this many bytes. */
  static final int MAX_BYTES_OF_NAMES = 1 << 20;

  /** Or once they have this many groups. */
  static final int MAX_GROUPS = 20_000;

  /** A group with more is unlikely to stay the same. */
  private static final int MOST_TALLIES_KEPT = 8;

  private final long session;
  private Dictionary<Question> questions = new Dictionary<>();
  private Dictionary<Positions> groups = new Dictionary<>();
  private Dictionary<Key> keys = new Dictionary<>();
  private final Map<Positions, Group> lastSent = new HashMap<>();
  private int bytesOfNames;
  private int groupsWithValues;

  public TallyEncoder(long session) {
    this.session = session;
  }

  public ExpressionDigest encode(long instantUs, List<Group> reported) {
    boolean emptied = bytesOfNames > MAX_BYTES_OF_NAMES || groups.size() > MAX_GROUPS;
    if (emptied) {
      questions = new Dictionary<>();
      groups = new Dictionary<>();
      keys = new Dictionary<>();
      lastSent.clear();
      bytesOfNames = 0;
    }
    groupsWithValues = 0;
    int firstQuestion = questions.size();
    int firstGroup = groups.size();
    int firstKey = keys.size();
    WireWriter tallies = new WireWriter().list(reported, this::write);
    WireWriter names = new WireWriter();
    names.list(questions.from(firstQuestion), Question::write);
    names.list(groups.from(firstGroup), Positions::write).list(keys.from(firstKey), Key::write);
    byte[] spelt = names.toBytes();
    bytesOfNames += spelt.length;
    byte[] body = new WireWriter().flag(emptied).bytes(spelt).append(tallies).toBytes();
    return new ExpressionDigest(session, instantUs, groupsWithValues, Bytes.of(body), List.of());
  }

  /** Both ends keep the last of each group if it is small. One with keys is seldom the same. */
  static void remember(Group group, Map<Positions, Group> last) {
    if (group.absent().size() == 0
        && group.tallies().size() <= MOST_TALLIES_KEPT
        && group.tallies().stream()
            .allMatch(one -> one.summary().listed().size() <= 1 && one.unknown().isEmpty())) {
      last.put(group.sources(), group);
    } else {
      last.remove(group.sources());
    }
  }

  private void write(Group group, WireWriter out) {
    boolean unchanged = group.equals(lastSent.get(group.sources()));
    out.unsigned(2L * groups.numberOf(group.sources()) + (unchanged ? 1 : 0));
    if (unchanged) {
      return;
    }
    remember(group, lastSent);
    groupsWithValues++;
    group.absent().write(out);
    out.unsigned(group.tallies().size());
    for (Tally tally : group.tallies()) {
      boolean anyUnknown = !tally.unknown().isEmpty();
      out.unsigned(2L * questions.numberOf(tally.question()) + (anyUnknown ? 1 : 0));
      tally.summary().write(keys, out);
      if (anyUnknown) {
        out.list(tally.unknown(), UnknownSources::write);
      }
    }
  }
}
