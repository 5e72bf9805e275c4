/** What clients are told, and the one place where an answer is called bounded. */
package io.leeway.coordinator.answer;
