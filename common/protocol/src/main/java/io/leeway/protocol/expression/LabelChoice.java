package io.leeway.protocol.expression;

import java.util.Collections;
import java.util.List;

/** Some of a series' labels: {@code by} and {@code on}, or {@code without} and {@code ignoring}. */
public record LabelChoice(Mode mode, List<String> labels) {
  public static final LabelChoice NONE = only(List.of());
  public static final LabelChoice ALL = allBut(List.of());

  /** The order is part of the wire format. */
  public enum Mode {
    ONLY,
    ALL_BUT
  }

  public LabelChoice {
    labels = Texts.sortedNames(labels);
  }

  public static LabelChoice only(List<String> labels) {
    return new LabelChoice(Mode.ONLY, labels);
  }

  public static LabelChoice allBut(List<String> labels) {
    return new LabelChoice(Mode.ALL_BUT, labels);
  }

  public boolean keeps(String label) {
    boolean isNamed =
        labels.size() == 1
            ? labels.get(0).equals(label)
            : Collections.binarySearch(labels, label) >= 0;
    return isNamed == (mode == Mode.ONLY);
  }

  public String text(String onlyWord, String allButWord) {
    return (mode == Mode.ONLY ? onlyWord : allButWord) + " " + Texts.list(labels);
  }
}
