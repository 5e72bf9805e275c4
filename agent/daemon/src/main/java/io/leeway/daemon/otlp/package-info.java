/** Metrics that programs push in OpenTelemetry's protocol, over HTTP. */
package io.leeway.daemon.otlp;
