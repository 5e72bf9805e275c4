package io.leeway.daemon.config;

import io.leeway.client.TlsTrust;
import io.leeway.daemon.input.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLSocketFactory;

/** The certificate authorities in a PEM file. */
record CaFile(Path file) implements Endpoint.Authorities {
  @Override
  public SSLSocketFactory sockets() throws IOException {
    try {
      return TlsTrust.inAuthority(file).getSocketFactory();
    } catch (IOException e) {
      throw new IOException(file + " must be a readable file of certificates in PEM", e);
    }
  }
}
