package io.leeway.cli;

import io.leeway.protocol.text.Notation;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads an option of the form {@code host:port}, and looks the host up. */
final class AddressConverter implements ITypeConverter<InetSocketAddress> {
  @Override
  public InetSocketAddress convert(String text) {
    InetSocketAddress named;
    try {
      named = Notation.address(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
    try {
      return Notation.resolve(named);
    } catch (IllegalArgumentException e) {
      throw new HostNotFoundException(e.getMessage());
    }
  }

  /** The option may be right and the name service down, so a later start can succeed. */
  static final class HostNotFoundException extends TypeConversionException {
    private static final long serialVersionUID = 1;

    HostNotFoundException(@Nullable String message) {
      super(message);
    }
  }
}
