/** The commands that talk to a running cluster, through the Java client. */
package io.leeway.cli.client;
