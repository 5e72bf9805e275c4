/**
 * The commands that run a simulated fleet: {@code leeway up}, {@code leeway bench} and its roles.
 */
package io.leeway.cli.bench;
