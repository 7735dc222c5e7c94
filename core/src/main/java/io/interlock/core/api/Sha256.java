package io.interlock.core.api;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The hash function of tokens and models. */
public final class Sha256 {
    private Sha256() {}

    /** Returns the digest of {@code bytes} in lowercase hexadecimal. */
    public static String computeHex(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("The JVM has no SHA-256 provider", e);
        }
    }
}
