package io.interlock.cli.client;

import io.interlock.core.model.Action;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that describe a switching command. */
final class DeviceAction {
    @Parameters(index = "0", paramLabel = "ACTION", description = "open or close.")
    Action action;

    @Parameters(index = "1", paramLabel = "DEVICE", description = "The id or name of a switch.")
    String device;

    @Option(names = "--synchronize", description = "Close a breaker under the supervision of its synchro-check relay.")
    boolean synchronize;

    @Option(names = "--override", paramLabel = "ID", description = "An approved override.")
    @Nullable
    String overrideId;
}
