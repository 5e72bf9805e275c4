/** Records in the catalog which alerts have fired, and whose silence they may overlook. */
package io.leeway.coordinator.episode;
