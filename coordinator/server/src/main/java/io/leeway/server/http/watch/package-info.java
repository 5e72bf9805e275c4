/** Endpoints that stream answers, estimates and notices as server-sent events. */
package io.leeway.server.http.watch;
