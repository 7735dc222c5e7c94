package io.interlock.replication.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The content of a log entry. */
public sealed interface Operation permits Operation.Data, Operation.ConfirmBoot, Operation.SetAddress, Membership {
    /** A fragment of an application entry. Most entries have only one. */
    record Data(byte[] bytes, boolean isLastFragment) implements Operation {
        /** Followers count only a complete request as contact with the leader. This takes 7 ms at 20 Mbit/s. */
        public static final int MAX_FRAGMENT_BYTES = 16 << 10;

        public static List<Data> splitPayload(byte[] payload) {
            if (payload.length <= MAX_FRAGMENT_BYTES) {
                return List.of(new Data(payload, true));
            }
            List<Data> fragments = new ArrayList<>();
            for (int offset = 0; offset < payload.length; offset += MAX_FRAGMENT_BYTES) {
                int end = Math.min(payload.length, offset + MAX_FRAGMENT_BYTES);
                fragments.add(new Data(Arrays.copyOfRange(payload, offset, end), end == payload.length));
            }
            return fragments;
        }
    }

    /** Proves to the process that chose {@code bootNonce} that it holds everything committed before it started. */
    record ConfirmBoot(String replicaId, long bootNonce) implements Operation {}

    /** Registers a replica at {@code address}, or unregisters it if {@code address} is empty. */
    record SetAddress(String replicaId, String address) implements Operation {}
}
