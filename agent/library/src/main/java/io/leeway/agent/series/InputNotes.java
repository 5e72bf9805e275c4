package io.leeway.agent.series;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * What inputs have learnt besides samples, such as the metrics of a healthy page. An input takes
 * over the notes of the one that it replaces, after a reload, a restart or a crash. Any thread may
 * call.
 */
public final class InputNotes {
  /** The part of an input that keeps notes. Any thread may ask it to write them. */
  public interface Keeper {
    void writeNotes(WireWriter out);

    void readNotes(WireReader in);
  }

  private final Map<String, Keeper> keepers = new HashMap<>(0);
  private final Map<String, byte[]> ofEarlierRun = new HashMap<>(0);

  public InputNotes() {}

  /** Hands a keeper the notes that were last kept under a name, and keeps its own from now on. */
  public synchronized void add(String name, Keeper keeper) {
    Keeper replaced = keepers.put(name, keeper);
    byte[] notes = replaced == null ? ofEarlierRun.remove(name) : notesOf(replaced);
    if (notes != null) {
      keeper.readNotes(WireReader.ofTrusted(notes));
    }
  }

  public synchronized void remove(Keeper keeper) {
    keepers.values().remove(keeper);
  }

  public byte[] save() {
    WireWriter out = new WireWriter();
    write(out);
    return out.toBytes();
  }

  /** Takes what an earlier run saved, before any keeper is added. */
  public void restore(byte[] saved) {
    read(WireReader.ofTrusted(saved));
  }

  public synchronized void write(WireWriter out) {
    out.list(keepers.entrySet(), (it, to) -> to.text(it.getKey()).bytes(notesOf(it.getValue())));
  }

  public synchronized void read(WireReader in) {
    in.list(one -> Map.entry(one.text(), one.bytes()))
        .forEach(it -> ofEarlierRun.put(it.getKey(), it.getValue()));
  }

  private static byte[] notesOf(Keeper keeper) {
    WireWriter out = new WireWriter();
    keeper.writeNotes(out);
    return out.toBytes();
  }
}
