/** The {@code model} command and its subcommands that work on files. */
package io.interlock.cli.model;
