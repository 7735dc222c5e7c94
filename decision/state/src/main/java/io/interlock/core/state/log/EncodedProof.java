package io.interlock.core.state.log;

import java.util.Arrays;

/** The proofs of a command's own rules, in the form of {@code ProofCodec}. */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedProof(byte[] bytes) {
    @Override
    public boolean equals(Object other) {
        return other instanceof EncodedProof proof && Arrays.equals(bytes, proof.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }
}
