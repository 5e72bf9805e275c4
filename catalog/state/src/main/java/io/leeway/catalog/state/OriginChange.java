package io.leeway.catalog.state;

import io.leeway.model.query.Metadata;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;

/** A command that changes the {@link Origin}. */
public sealed interface OriginChange extends Command {
  /**
   * Comes first in a restore, and says which backup that is of.
   *
   * @param cluster the name of the backup's cluster, or 0 if the backup does not say
   * @param revision the backup's, which tells it from the others of its cluster
   * @param savedAtUs when the backup was taken, or 0 if it does not say
   */
  record BeginRestore(long cluster, long revision, long savedAtUs) implements OriginChange {
    @Override
    public void write(WireWriter out) {
      out.signed(cluster).unsigned(revision).signed(savedAtUs);
    }

    static BeginRestore read(WireReader in) {
      return new BeginRestore(in.signed(), in.unsigned(), in.signed());
    }
  }

  /** A hidden query's annotations, which say since when its steps have been kept, and where. */
  record KeptSteps(String source, SortedMap<String, String> annotations) {
    public KeptSteps {
      StepSources.checkAnnotations(annotations);
    }

    void write(WireWriter out) {
      new Metadata(Collections.emptySortedMap(), annotations).write(out.text(source));
    }

    static KeptSteps read(WireReader in) {
      return new KeptSteps(in.text(), Metadata.read(in).annotations());
    }
  }

  /** Gives the annotations that hidden queries are to have once their readers are restored. */
  record RestoreKeptSteps(List<KeptSteps> all) implements OriginChange {
    @Override
    public void write(WireWriter out) {
      out.list(all, KeptSteps::write);
    }

    static RestoreKeptSteps read(WireReader in) {
      return new RestoreKeptSteps(in.list(KeptSteps::read));
    }
  }

  /** Comes last in a restore. */
  record FinishRestore(BeginRestore begun) implements OriginChange {
    @Override
    public void write(WireWriter out) {
      begun.write(out);
    }

    static FinishRestore read(WireReader in) {
      return new FinishRestore(BeginRestore.read(in));
    }
  }

  /**
   * Names the cluster unless it has a name. Before version 14 a restore left the name only in the
   * coordinators' folders, from where the first that has it brings it.
   */
  record NameCluster(long cluster) implements OriginChange {
    @Override
    public void write(WireWriter out) {
      out.signed(cluster);
    }

    static NameCluster read(WireReader in) {
      return new NameCluster(in.signed());
    }
  }
}
