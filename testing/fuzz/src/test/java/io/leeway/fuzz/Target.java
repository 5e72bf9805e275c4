package io.leeway.fuzz;

import java.util.List;

/** Something that takes input from outside, and what must hold whatever that input is. */
public interface Target {
  /** Throws if the input has found a bug. */
  void accept(byte[] input);

  /** Well-formed inputs, for the fuzzer to start from. */
  List<byte[]> seeds();
}
