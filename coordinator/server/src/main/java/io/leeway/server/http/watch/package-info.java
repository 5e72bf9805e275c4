/** Endpoints that stream answers and notices as server-sent events. */
package io.leeway.server.http.watch;
