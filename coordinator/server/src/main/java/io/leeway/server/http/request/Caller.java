package io.leeway.server.http.request;

/**
 * Who sent a request.
 *
 * @param token the name of its token
 * @param owner whose quota it draws on: empty for an administrator, who has none
 * @param mayPut whether it may register queries
 */
record Caller(String token, String owner, boolean mayPut) {
  /** In a cluster without security, everybody is an administrator. */
  static final Caller UNCHECKED = new Caller("", "", true);
}
