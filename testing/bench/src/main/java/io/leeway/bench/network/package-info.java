/** The network that a run's processes share: loopback, or regions joined by long, lossy links. */
package io.leeway.bench.network;
