/** Carries requests to the coordinator's thread, and results and new answers back from it. */
package io.leeway.server.http.gateway;
