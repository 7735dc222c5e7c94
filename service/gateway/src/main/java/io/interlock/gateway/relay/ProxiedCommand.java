package io.interlock.gateway.relay;

import io.interlock.core.model.Action;
import io.interlock.gateway.driver.CommandChannel;
import org.jspecify.annotations.Nullable;

/**
 * A request of the SCADA at an address of a switch.
 *
 * @param action null if {@code frame} has no valid state, which only a cancellation may lack
 * @param isSynchronizeAddress true for the address that closes through the synchronizer
 * @param allowsDirectExecute true if an execute needs no select
 */
public record ProxiedCommand<F extends RelayFrame>(
        F frame,
        CommandChannel.Step step,
        String station,
        String device,
        @Nullable Action action,
        boolean isSynchronizeAddress,
        boolean allowsDirectExecute) {}
