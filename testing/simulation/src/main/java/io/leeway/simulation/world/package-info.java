/**
 * A world for the production state machines to run in: clocks, processes, a network and the
 * catalog's log, all simulated on one thread. Given the same seed it does exactly the same things.
 */
package io.leeway.simulation.world;
