/** The coordinator, which is the other packages wired together behind one state machine. */
package io.leeway.coordinator;
