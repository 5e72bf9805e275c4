package io.leeway.catalog.state;

import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * A registered query.
 *
 * @param sinceUs when its expression was registered; no earlier instant is answered
 * @param owner as in {@link Command.PutQuery}
 * @param changedBy the name of the token that changed it last, or empty if that is not known
 */
public record StandingQuery(
    String id,
    Query query,
    long revision,
    long sinceUs,
    String owner,
    Metadata metadata,
    String changedBy) {
  /** The owner of the rankings that coordinators register to find the servers behind an alert. */
  public static final String RANKING_OWNER = "(alerting)";

  /** Begins the id of each such ranking. Users may not put such an id. */
  public static final String RANKING_PREFIX = "servers-of:";

  /** The owner of the one-off questions, which coordinators put and delete for their clients. */
  public static final String QUESTION_OWNER = "(questions)";

  /** A question's id is this and 32 hexadecimal digits. Users may not put such an id. */
  public static final String QUESTION_PREFIX = "question:";

  private static final Pattern QUESTION_ID = Pattern.compile(QUESTION_PREFIX + "[0-9a-f]{32}");

  public StandingQuery(String id, Query query, long revision, long sinceUs, String owner) {
    this(id, query, revision, sinceUs, owner, Metadata.NONE);
  }

  public StandingQuery(
      String id, Query query, long revision, long sinceUs, String owner, Metadata metadata) {
    this(id, query, revision, sinceUs, owner, metadata, "");
  }

  public StandingQuery {
    Names.checkText("query id", id);
  }

  /** Whether the other query differs only in what costs nothing, such as its bound. */
  public boolean costsNoLessThan(Query other) {
    return other.expression().equals(query.asWritten().expression())
        && other.everyUs() >= query.everyUs();
  }

  StandingQuery withSince(long instantUs) {
    return new StandingQuery(id, query, revision, instantUs, owner, metadata, changedBy);
  }

  /** Whether the coordinators registered it for an alert, and will delete it again. */
  public boolean isAlertRanking() {
    return owner.equals(RANKING_OWNER);
  }

  /** Whether it is the hidden query whose answers are the steps of other queries' windows. */
  public boolean isOfSteps() {
    return query.manner().isOfSteps();
  }

  public boolean isQuestion() {
    return owner.equals(QUESTION_OWNER);
  }

  public static boolean isIdOfQuestion(String id) {
    return id.startsWith(QUESTION_PREFIX) && QUESTION_ID.matcher(id).matches();
  }

  public StandingQuery withQuery(Query other) {
    return new StandingQuery(id, other, revision, sinceUs, owner, metadata, changedBy);
  }

  void write(WireWriter out) {
    out.text(id).text(query.storedText()).unsigned(revision).signed(sinceUs).text(owner);
    metadata.write(out);
    out.text(changedBy);
  }

  static StandingQuery read(WireReader in) {
    return readUnparsed(in).get();
  }

  /** Reads a list, and parses its queries side by side. */
  static List<StandingQuery> readMany(WireReader in) {
    return in.list(StandingQuery::readUnparsed).parallelStream().map(Supplier::get).toList();
  }

  private static Supplier<StandingQuery> readUnparsed(WireReader in) {
    String id = in.text();
    String text = in.text();
    long revision = in.unsigned();
    long sinceUs = in.signed();
    String owner = in.text();
    Metadata metadata = Metadata.read(in);
    String changedBy = in.text();
    return () ->
        new StandingQuery(
            id, Query.parseStored(text), revision, sinceUs, owner, metadata, changedBy);
  }
}
