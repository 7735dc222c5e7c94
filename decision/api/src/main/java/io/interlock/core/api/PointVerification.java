package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.List;

/**
 * Whether the addresses of a switch or sensor at an IEC 60870-5-104 station are known to be right.
 *
 * @param suspected whether WRONG_DEVICE_MOVED has named it since it was last verified
 * @param signedBy the operators who attested it; empty if it is {@code verified} by a command relayed in shadow mode
 * @param voidSignedBy those whose signature does not count, because they have lost their authority. The next signature drops them
 */
@SinceLevel(2)
public record PointVerification(
        String id,
        boolean verified,
        boolean suspected,
        List<String> signedBy,
        @SinceLevel(value = 4, omittable = true) List<String> voidSignedBy)
        implements Resource {
    public PointVerification(String id, boolean verified, boolean suspected, List<String> signedBy) {
        this(id, verified, suspected, signedBy, List.of());
    }
}
