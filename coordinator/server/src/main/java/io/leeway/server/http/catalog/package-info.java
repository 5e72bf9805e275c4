/** Endpoints that register, explain, back up and restore queries, metrics and settings. */
package io.leeway.server.http.catalog;
