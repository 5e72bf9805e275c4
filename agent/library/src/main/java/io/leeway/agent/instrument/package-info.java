/** Labelled counters, gauges and histograms that live in the agent's own process. */
package io.leeway.agent.instrument;
