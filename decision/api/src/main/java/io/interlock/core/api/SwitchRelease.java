package io.interlock.core.api;

import io.interlock.core.format.SinceLevel;
import java.util.List;

/**
 * An operator's statement that plans may close {@code devices}, or its withdrawal.
 *
 * @param skipped the requested devices that are not open, that have moved since the version that the request names, or that
 *     opened while a command was in doubt that the request does not name
 */
@SinceLevel(2)
public record SwitchRelease(String user, boolean withdrawn, List<String> devices, List<String> skipped)
        implements Resource {
    /** The {@code user} of the withdrawal that follows a restore. */
    public static final String RESTORE_USER = "the restore";

    /** The {@code user} of the withdrawal that follows the upgrade from format level 2. */
    public static final String UPGRADE_USER = "the upgrade";
}
