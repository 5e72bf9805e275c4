/** Prometheus's query API, and the endpoints that Prometheus scrapes. */
package io.leeway.server.http.prometheus;
