package io.interlock.core.api;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * Generates and hashes bearer tokens. Only hashes are logged.
 *
 * <p>A token for another user has the form {@code first~second}. The proposer learns only the first share and the
 * approver only the second, so no single administrator ever holds a second identity.
 */
public final class Tokens {
    public static final String SHARE_SEPARATOR = "~";
    private static final int SECRET_BYTES = 32;

    private Tokens() {}

    /** Returns a token, or one share of a token. {@code random} must be cryptographically secure. */
    public static String generateSecret(RandomGenerator random) {
        byte[] secret = new byte[SECRET_BYTES];
        random.nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    /** Returns the stored form of a token or of one share. */
    public static String hashToken(String token) {
        int separatorIndex = token.indexOf(SHARE_SEPARATOR);
        return separatorIndex < 0
                ? hashShare(token)
                : joinShares(
                        hashShare(token.substring(0, separatorIndex)), hashShare(token.substring(separatorIndex + 1)));
    }

    /** Joins two shares to a token, or the hashes of two shares to the hash of that token. */
    public static String joinShares(String first, String second) {
        return first + SHARE_SEPARATOR + second;
    }

    private static String hashShare(String share) {
        return Sha256.computeHex(share.getBytes(StandardCharsets.UTF_8));
    }
}
