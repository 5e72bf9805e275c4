/**
 * One request and one reply, on a relay's UDP port, by which an agent learns how it stands with the
 * relay, gets its first key for a join token, and renews its key. The exchange is outside the
 * agent's session, so it never disturbs one. SECURITY.md says what it defends against.
 */
package io.leeway.protocol.join;
