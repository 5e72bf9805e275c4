/**
 * The library that a server embeds. Describe the server with a {@link
 * io.leeway.agent.SourceConfig}, start an {@link io.leeway.agent.Agent}, and update its {@link
 * io.leeway.agent.instrument.Instruments} or its {@link io.leeway.agent.Gauge}s.
 */
package io.leeway.agent;
