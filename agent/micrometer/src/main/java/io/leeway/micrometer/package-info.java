/**
 * For servers that already have Micrometer meters: add a {@link
 * io.leeway.micrometer.LeewayMeterRegistry}.
 */
package io.leeway.micrometer;
