package io.interlock.core.topology;

import io.interlock.core.kernel.network.Command;

/**
 * The command of an outstanding permit. Its device may have moved or not.
 *
 * @param unprotected the command can no longer be under way, so it conflicts with nothing; its device stays uncertain
 */
public record OutstandingCommand(
        String permitId, String holder, Command command, boolean dispatched, boolean unprotected) {}
