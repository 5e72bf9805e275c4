/** Trusted code (docs/soundness.md): how servers' values of an expression combine, key by key. */
package io.leeway.model.keyed;
