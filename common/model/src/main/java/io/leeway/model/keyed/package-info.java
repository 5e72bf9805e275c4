/**
 * Trusted code (docs/internals/soundness.md): how servers' values of an expression combine, key by
 * key.
 */
package io.leeway.model.keyed;
