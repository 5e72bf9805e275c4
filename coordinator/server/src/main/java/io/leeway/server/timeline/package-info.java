/**
 * The timeline: what this coordinator has answered, kept on its disk, and read together with what
 * the others have kept. No answer depends on it or waits for it.
 */
package io.leeway.server.timeline;
