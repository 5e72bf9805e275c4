package io.leeway.protocol.join;

/**
 * What a relay that is linked to its coordinator knows of one source id.
 *
 * @param nowUs the latest that the cluster's time can be. The relay's own wall clock may be wrong
 * @param active whether this relay is the one that serves the zone's agents
 * @param reporting whether an agent with this id was heard within a lease, enrolled or not
 * @param salt that of the key that it enrolled with
 */
public record SourceStatus(
    long nowUs, boolean active, boolean enrolled, boolean reporting, long salt) {

  /**
   * Returns whether a key may speak for an enrolled id. One with no salt always may, since an
   * operator has made it, or a token for it, for that id alone.
   */
  public static boolean admits(long enrolledSalt, long keySalt) {
    return keySalt == 0 || keySalt == enrolledSalt;
  }

  boolean admits(long keySalt) {
    return !enrolled || admits(salt, keySalt);
  }
}
