/**
 * The commands that play a workload: {@code up}, {@code bench} and its roles, {@code replay} and
 * {@code rivals}.
 */
package io.leeway.cli.bench;
