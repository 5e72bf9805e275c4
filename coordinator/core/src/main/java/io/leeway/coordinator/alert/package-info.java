/**
 * Takes an alert's answers to verdicts and pages, and hands them to delivery. It keeps every wait's
 * history, and nothing that makes or delivers an answer calls it.
 */
package io.leeway.coordinator.alert;
