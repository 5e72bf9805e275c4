/**
 * Answers as time series: the rows and points in which they are kept, and the names and values
 * under which Prometheus and its tools see them. Nothing here knows of HTTP, and nothing waits for
 * a disk.
 */
package io.leeway.server.series;
