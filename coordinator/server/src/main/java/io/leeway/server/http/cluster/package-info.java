/** Endpoints that show and manage the sources and the coordinators. */
package io.leeway.server.http.cluster;
