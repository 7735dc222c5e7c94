package io.interlock.archive;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Links archive entries: each hash is SHA-256 of the previous hash and the entry's bytes. */
final class HashChain {
    static final int HASH_BYTES = 32;

    private HashChain() {}

    static byte[] computeHash(byte[] previousHash, byte[] payload) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(previousHash);
            return digest.digest(payload);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JVM has no SHA-256 provider", e);
        }
    }
}
