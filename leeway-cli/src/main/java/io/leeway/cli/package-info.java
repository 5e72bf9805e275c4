/**
 * The {@code leeway} command. Each subcommand is one small class that reads its options, calls into
 * another module and prints the result; {@link io.leeway.cli.Leeway} lists them.
 */
package io.leeway.cli;
