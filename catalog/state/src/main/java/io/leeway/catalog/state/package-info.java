/**
 * What must survive any crash: queries, the roster, settings and who owns which zone. It is a
 * deterministic fold over a replicated log of commands, so every coordinator computes the same.
 */
package io.leeway.catalog.state;
