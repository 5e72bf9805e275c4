/**
 * Makes steps of answers, keeps them on every coordinator, and folds them for windows. {@link
 * io.leeway.coordinator.keeper.Steps} is on the coordinator's thread, and the rest on another.
 */
package io.leeway.coordinator.keeper;
