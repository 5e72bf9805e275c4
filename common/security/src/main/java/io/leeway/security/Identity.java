package io.leeway.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.leeway.protocol.datagram.Names;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * What a certificate says of its holder, in its alternative names: a URI such as {@code
 * leeway://relay/ams?site=ams-1&site=ams-2}, and any host names.
 *
 * @param zone the one zone that a relay may serve; empty for other roles
 * @param pins the labels that a relay's sources may claim
 * @param hosts the names and addresses by which clients know a coordinator, or coordinators a
 *     catalog member
 */
public record Identity(Role role, String zone, List<Pin> pins, List<String> hosts) {
  private static final String SCHEME = "leeway://";
  private static final int DNS_NAME = 2;
  private static final int URI_NAME = 6;
  private static final int IP_ADDRESS = 7;

  /** A value that a label may have. A label with no pin may have any. */
  public record Pin(String label, String value) {
    /** Marks a zone whose relays are to be told nothing of other zones' values. */
    public static final Pin UNTRUSTED = new Pin(Names.UNTRUSTED_LABEL, "");

    public static Pin parse(String text) {
      String[] parts = text.split("=", 2);
      if (parts.length < 2) {
        throw new IllegalArgumentException("write a label as NAME=VALUE, not as " + text);
      }
      return new Pin(parts[0], parts[1]);
    }

    @Override
    public String toString() {
      return label + "=" + value;
    }
  }

  public Identity {
    pins = List.copyOf(pins);
    hosts = List.copyOf(hosts);
  }

  public static Identity catalog(List<String> hosts) {
    return new Identity(Role.CATALOG, "", List.of(), hosts);
  }

  public static Identity coordinator(List<String> hosts) {
    return new Identity(Role.COORDINATOR, "", List.of(), hosts);
  }

  public static Identity relay(String zone, List<Pin> pins) {
    return new Identity(Role.RELAY, zone, pins, List.of());
  }

  /** Throws {@link IllegalArgumentException} if the certificate gives no role. */
  public static Identity of(X509Certificate certificate) {
    URI uri = null;
    List<String> hosts = new ArrayList<>();
    for (List<?> name : alternativeNames(certificate)) {
      if (name.get(0).equals(URI_NAME) && name.get(1).toString().startsWith(SCHEME)) {
        uri = URI.create(name.get(1).toString());
      } else if (name.get(0).equals(DNS_NAME) || name.get(0).equals(IP_ADDRESS)) {
        hosts.add(name.get(1).toString());
      }
    }
    if (uri == null) {
      throw new IllegalArgumentException("the certificate has no " + SCHEME + " name");
    }
    List<Pin> pins = new ArrayList<>();
    for (String pin : uri.getRawQuery() == null ? new String[0] : uri.getRawQuery().split("&")) {
      pins.add(Pin.parse(URLDecoder.decode(pin, UTF_8)));
    }
    Role role = Role.valueOf(uri.getAuthority().toUpperCase(Locale.ROOT));
    String zone = URLDecoder.decode(uri.getRawPath().replaceFirst("^/", ""), UTF_8);
    return new Identity(role, zone, pins, hosts);
  }

  public String uri() {
    String query =
        pins.stream()
            .map(pin -> escape(pin.label()) + "=" + escape(pin.value()))
            .collect(joining("&"));
    return SCHEME + role + "/" + escape(zone) + (query.isEmpty() ? "" : "?" + query);
  }

  /** The first pinned label that has none of its values. */
  public Optional<String> refusedLabel(Map<String, String> labels) {
    return pins.stream()
        .map(Pin::label)
        .filter(label -> !pins.contains(new Pin(label, labels.getOrDefault(label, ""))))
        .findFirst();
  }

  @Override
  public String toString() {
    return role == Role.RELAY ? "a relay of zone " + zone : "a " + role;
  }

  private static String escape(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  private static Collection<List<?>> alternativeNames(X509Certificate certificate) {
    try {
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      return names == null ? List.of() : names;
    } catch (CertificateParsingException e) {
      throw new IllegalArgumentException("the certificate's names cannot be read", e);
    }
  }
}
