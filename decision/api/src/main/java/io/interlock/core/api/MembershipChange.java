package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import org.jspecify.annotations.Nullable;

/**
 * An administrator's change of the replica set, for the journal.
 *
 * @param address null for a removal
 * @param isCompleted false for the request, which is logged before the change begins, and may fail
 */
@SinceLevel(4)
public record MembershipChange(
        String user, String replicaId, @Nullable String address, boolean isCompleted) implements Resource {}
