package io.leeway.server.http.request;

/**
 * Who sent a request.
 *
 * @param token the name of its token
 * @param owner whose quota it draws on: empty for an administrator, who has none
 */
record Caller(String token, String owner) {
  /** In a cluster without security, everybody is an administrator. */
  static final Caller UNCHECKED = new Caller("", "");
}
