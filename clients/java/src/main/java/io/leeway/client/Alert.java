package io.leeway.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Whether an alert's condition holds, over the members that {@link Result#alertOn} says. */
public enum Alert {
  FIRING,
  CLEAR,
  /** The evidence allows either. A controller should decide beforehand what it does then. */
  UNKNOWN;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
