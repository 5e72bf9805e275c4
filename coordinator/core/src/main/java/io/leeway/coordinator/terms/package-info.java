/**
 * The distinct work that the standing queries need, and what past beats taught about each piece.
 */
package io.leeway.coordinator.terms;
