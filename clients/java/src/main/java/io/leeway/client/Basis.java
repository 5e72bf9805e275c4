package io.leeway.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Which of a result's two intervals something rests on. */
public enum Basis {
  /** The interval over all the members, which holds the true value. */
  ALL,
  /** The interval over the members that reported, as the query's tolerance allows. */
  REPORTED;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
