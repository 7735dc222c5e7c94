package io.interlock.cli;

import java.util.concurrent.Callable;

/** A top-level picocli command that returns its exit code. {@code @AutoService(Subcommand.class)} registers it. */
public interface Subcommand extends Callable<Integer> {}
