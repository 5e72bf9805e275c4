/** The daemon's config file, which docs/agent.md describes. */
package io.leeway.daemon.config;
