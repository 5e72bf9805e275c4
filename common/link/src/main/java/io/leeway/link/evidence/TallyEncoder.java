package io.leeway.link.evidence;

import io.leeway.link.evidence.ExpressionDigest.Group;
import io.leeway.link.evidence.ExpressionDigest.Question;
import io.leeway.link.evidence.ExpressionDigest.Tally;
import io.leeway.link.evidence.ExpressionDigest.Without;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.Dictionary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * Writes one session's {@link ExpressionDigest expression digests}. Each question, group and key is
 * spelt out once, and numbered. So every digest must be sent, in order, or the session must end.
 *
 * <pre>
 * whether the dictionaries were emptied | new questions | new groups | new keys | the groups' tallies
 * </pre>
 */
public final class TallyEncoder {
  /** The dictionaries are emptied once their names have taken this many bytes. */
  static final int MAX_BYTES_OF_NAMES = 1 << 20;

  private final long session;
  private Dictionary<Question> questions = new Dictionary<>();
  private Dictionary<Positions> groups = new Dictionary<>();
  private Dictionary<Key> keys = new Dictionary<>();
  private int bytesOfNames;

  public TallyEncoder(long session) {
    this.session = session;
  }

  public ExpressionDigest encode(long instantUs, List<Group> reported) {
    boolean emptied = bytesOfNames > MAX_BYTES_OF_NAMES;
    if (emptied) {
      questions = new Dictionary<>();
      groups = new Dictionary<>();
      keys = new Dictionary<>();
      bytesOfNames = 0;
    }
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
    return new ExpressionDigest(session, instantUs, reported.size(), Bytes.of(body));
  }

  private void write(Group group, WireWriter out) {
    group.absent().write(out.unsigned(groups.numberOf(group.sources())));
    out.unsigned(group.tallies().size());
    for (Tally tally : group.tallies()) {
      boolean anyUnknown = !tally.unknown().isEmpty();
      out.unsigned(2L * questions.numberOf(tally.question()) + (anyUnknown ? 1 : 0));
      tally.summary().write(keys, out);
      if (anyUnknown) {
        out.list(tally.unknown(), Without::write);
      }
    }
  }
}
