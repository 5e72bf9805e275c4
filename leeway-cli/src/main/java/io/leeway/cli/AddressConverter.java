package io.leeway.cli;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads {@code host:port}, with an IPv6 address in square brackets. */
final class AddressConverter implements ITypeConverter<InetSocketAddress> {
  private static final Pattern FORM = Pattern.compile("(\\[[^]]+]|[^:/\\s]+):(\\d{1,5})");
  private static final int MAX_PORT = 65_535;

  @Override
  public InetSocketAddress convert(String text) {
    Matcher form = FORM.matcher(text);
    if (!form.matches() || Integer.parseInt(form.group(2)) > MAX_PORT) {
      throw new TypeConversionException(
          "'%s' is not an address: give host:port, such as 127.0.0.1:7400".formatted(text));
    }
    InetSocketAddress address =
        new InetSocketAddress(form.group(1), Integer.parseInt(form.group(2)));
    if (address.isUnresolved()) {
      throw new TypeConversionException(
          "cannot find the host '%s': check its spelling".formatted(form.group(1)));
    }
    return address;
  }
}
