package io.interlock.core.api;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The hash function of tokens, models and the archive. */
public final class Sha256 {
    private Sha256() {}

    /** Returns the digest of {@code bytes} in lowercase hexadecimal. */
    public static String computeHex(byte[] bytes) {
        return HexFormat.of().formatHex(createDigest().digest(bytes));
    }

    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("The JVM has no SHA-256 provider", e);
        }
    }
}
