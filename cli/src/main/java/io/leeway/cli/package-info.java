/**
 * The {@code leeway} command. Each subcommand is one small class that reads its options, calls into
 * another module and prints the result; {@link io.leeway.cli.Leeway} lists them, and an {@link
 * io.leeway.cli.Extension} can add more. Most are grouped in the packages below this one, which
 * holds what they share: exit codes, errors and tables.
 */
package io.leeway.cli;
