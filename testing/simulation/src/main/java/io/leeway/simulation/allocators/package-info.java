/** Rival ways to share out a sum's width. Each runs inside a real or simulated coordinator. */
package io.leeway.simulation.allocators;
