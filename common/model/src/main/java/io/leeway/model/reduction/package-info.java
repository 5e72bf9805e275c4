/**
 * The ways in which a term combines its members' values. Each says what a member contributes, and
 * which {@link io.leeway.model.keyed.Combination} joins the contributions.
 */
package io.leeway.model.reduction;
