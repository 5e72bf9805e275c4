/** What really happened in a simulation, recorded where no coordinator or relay can affect it. */
package io.leeway.simulation.truth;
