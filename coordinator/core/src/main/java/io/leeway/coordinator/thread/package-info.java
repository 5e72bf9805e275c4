/** The further threads that a host may lend a coordinator, which starts none of its own. */
package io.leeway.coordinator.thread;
