package io.leeway.cli;

import io.leeway.protocol.text.Notation;
import io.leeway.protocol.time.ClockError;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads {@code --clock-error}. */
final class ClockErrorConverter implements ITypeConverter<ClockError> {
  @Override
  public ClockError convert(String text) {
    try {
      return Notation.clockError(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
