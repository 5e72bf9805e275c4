package io.leeway.protocol.seal;

import java.util.function.Supplier;

/** A source's keys, derived again whenever its zone's have changed. For one thread at a time. */
public final class SourceKeys implements Supplier<KeyRing> {
  private final Supplier<KeyRing> zoneKeys;
  private final String source;
  private KeyRing derivedFrom;
  private KeyRing derived;

  public SourceKeys(Supplier<KeyRing> zoneKeys, String source) {
    this.zoneKeys = zoneKeys;
    this.source = source;
    this.derivedFrom = zoneKeys.get();
    this.derived = derivedFrom.forSource(source);
  }

  @Override
  public KeyRing get() {
    return withSalt(0);
  }

  KeyRing withSalt(long salt) {
    KeyRing latest = zoneKeys.get();
    if (latest != derivedFrom || salt != derived.salt()) {
      derivedFrom = latest;
      derived = latest.forSource(source, salt);
    }
    return derived;
  }
}
