/**
 * The Java client of Leeway's HTTP API. Start at {@link io.leeway.client.LeewayClient}.
 *
 * <p>Coordinators fail, so the client keeps two promises by itself, whichever coordinator it talks
 * to: a query's timestamps never go back, and an answer is never shown after it has expired. Both
 * live in {@code LatestAnswers}, through which every answer passes. {@code Requests} and {@code
 * Subscription} do the failing over, for single requests and for streams.
 */
package io.leeway.client;
