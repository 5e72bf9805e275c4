package io.leeway.link;

import io.leeway.model.membership.RunId;
import io.leeway.model.membership.RunState;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * A zone's owner tells a relay what the catalog has of some runs.
 *
 * @param whole whether the records are all that the zone has
 * @param records the run that each id's record names, which is unknown if there is no record
 * @param restored the ids that a restore has shown to be older than this catalog
 * @param withheld the ids whose records are pending, or whose goodbyes are not settled. The relay
 *     keeps what it knew of them until it is told more
 */
public record RunRecords(
    boolean whole,
    List<RunId> records,
    List<Ending> endings,
    List<Refusal> refusals,
    List<String> restored,
    List<String> withheld)
    implements Frame {
  public RunRecords(
      boolean whole, List<RunId> records, List<Ending> endings, List<Refusal> refusals) {
    this(whole, records, endings, refusals, List.of(), List.of());
  }

  public static RunRecords ofRestored(List<String> sources) {
    return new RunRecords(false, List.of(), List.of(), List.of(), sources, List.of());
  }

  /**
   * A run, or {@linkplain RunId#anyOf any run} of a source, has ended unless it was heard after a
   * time.
   */
  public record Ending(RunId run, long atUs) {
    private void write(WireWriter out) {
      run.write(out);
      out.signed(atUs);
    }

    private static Ending read(WireReader in) {
      return new Ending(RunId.read(in), in.signed());
    }
  }

  /** The catalog does not record a run, for the reason that a state gives. */
  public record Refusal(RunId run, RunState state) {
    private void write(WireWriter out) {
      run.write(out);
      out.choice(state);
    }

    private static Refusal read(WireReader in) {
      return new Refusal(RunId.read(in), in.choice(RunState.values()));
    }
  }

  @Override
  public void write(WireWriter out) {
    out.flag(whole).list(records, RunId::write);
    out.list(endings, Ending::write).list(refusals, Refusal::write).texts(restored).texts(withheld);
  }

  static RunRecords read(WireReader in) {
    return new RunRecords(
        in.flag(),
        in.list(RunId::read),
        in.list(Ending::read),
        in.list(Refusal::read),
        in.texts(),
        in.texts());
  }
}
