/** The frames that coordinators send to each other. */
package io.leeway.coordinator.frame;
