package io.leeway.model.formula;

import io.leeway.protocol.keyed.Rows;
import java.util.function.ObjIntConsumer;

/** Goes through the buckets that each server has added to a sum. */
public interface ServersBuckets {
  /** Gives the listener each server's row in turn. A row lasts only until the next is given. */
  void forEach(ObjIntConsumer<Rows> listener);
}
