/**
 * The commands that test and measure Leeway: {@code up}, {@code bench} and its steps, {@code
 * simulate}, {@code replay} and {@code rivals}. A release does not have them.
 */
package io.leeway.commands;
