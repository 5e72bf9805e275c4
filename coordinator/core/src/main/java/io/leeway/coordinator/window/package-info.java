/** Works out what queries look up: windows from their steps, and ALERTS from the pages. */
package io.leeway.coordinator.window;
