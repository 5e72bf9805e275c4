/**
 * Answers as time series: their recent history, and the names and values under which Prometheus and
 * its tools see them. Nothing here knows of HTTP.
 */
package io.leeway.server.series;
