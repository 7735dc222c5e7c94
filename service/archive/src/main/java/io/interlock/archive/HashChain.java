package io.interlock.archive;

import io.interlock.core.api.Sha256;
import java.security.MessageDigest;

/** Links archive entries: each hash is SHA-256 of the previous hash and the entry's bytes. */
final class HashChain {
    static final int HASH_BYTES = 32;

    private HashChain() {}

    static byte[] computeHash(byte[] previousHash, byte[] payload) {
        MessageDigest digest = Sha256.createDigest();
        digest.update(previousHash);
        return digest.digest(payload);
    }
}
