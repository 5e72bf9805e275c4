/** The web console's files, and the endpoints that only the console uses. */
package io.leeway.server.http.console;
