package io.interlock.cli.client;

import picocli.CommandLine.Option;

/** The option that records why a user acts. */
final class Justification {
    @Option(names = "--justification", required = true, paramLabel = "TEXT", description = "The reason, for the log.")
    String text;
}
