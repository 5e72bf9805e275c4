/**
 * What queries cost in memory and time, which may be registered, and which are served if not all
 * fit.
 */
package io.leeway.coordinator.admission;
