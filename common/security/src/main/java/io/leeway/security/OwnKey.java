package io.leeway.security;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Presents whichever key its file holds at the time of the handshake, or the process's key with
 * that one's endorsement, if both ends have agreed to that.
 */
final class OwnKey extends X509ExtendedKeyManager {
  private static final String ALIAS = "own";
  private static final String OF_PROCESS = "process";

  private final Supplier<CertifiedKey> current;
  private final UnaryOperator<CertifiedKey> processKey;

  OwnKey(Supplier<CertifiedKey> current, UnaryOperator<CertifiedKey> processKey) {
    this.current = current;
    this.processKey = processKey;
  }

  static boolean isOfProcess(@Nullable Socket socket) {
    return socket instanceof SSLSocket tls
        && Credentials.PROCESS_KEYS.equals(tls.getHandshakeApplicationProtocol());
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    CertifiedKey own = current.get();
    return OF_PROCESS.equals(alias)
        ? new X509Certificate[] {processKey.apply(own).certificate(), own.certificate()}
        : new X509Certificate[] {own.certificate()};
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    CertifiedKey own = current.get();
    return OF_PROCESS.equals(alias) ? processKey.apply(own).key() : own.key();
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[] {ALIAS};
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {ALIAS};
  }

  @Override
  public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return isOfProcess(socket) ? OF_PROCESS : ALIAS;
  }

  @Override
  public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return isOfProcess(socket) ? OF_PROCESS : ALIAS;
  }

  @Override
  public String chooseEngineClientAlias(String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return ALIAS;
  }

  @Override
  public String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
    return ALIAS;
  }
}
