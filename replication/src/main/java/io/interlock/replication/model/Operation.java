package io.interlock.replication.model;

/** The content of a log entry. */
public sealed interface Operation permits Operation.Data, Operation.ConfirmBoot, Operation.SetAddress, Membership {
    /** A fragment of an application entry. Most entries have only one. */
    record Data(byte[] bytes, boolean isLastFragment) implements Operation {}

    /** Proves to the process that chose {@code bootNonce} that it holds everything committed before it started. */
    record ConfirmBoot(String replicaId, long bootNonce) implements Operation {}

    /** Registers a replica at {@code address}, or unregisters it if {@code address} is empty. */
    record SetAddress(String replicaId, String address) implements Operation {}
}
