package io.interlock.client;

import io.interlock.core.format.FormatLevel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of {@code GET /v1/status} that clients use. It describes the replica that responded. */
public record ServiceStatus(
        String id,
        String role,
        @Nullable String leaderId,
        long term,
        long lastLogTerm,
        long lastLogIndex,
        boolean ready,
        String detail,
        long networkVersion,
        long logTimeMs,
        int stationCount,
        int freshStationCount,
        int outstandingPermitCount,
        long verificationMismatchCount,
        List<Member> members,
        int formatLevel,
        int supportedFormatLevel,
        List<String> upgradeBlockers) {
    public ServiceStatus {
        // A replica of level 1 reports neither field.
        formatLevel = Math.max(formatLevel, FormatLevel.OLDEST);
        supportedFormatLevel = Math.max(supportedFormatLevel, FormatLevel.OLDEST);
    }

    /** A member of the cluster. Only the leader reports {@code lagEntries}, and release 4.0.0 neither of the last two. */
    public record Member(
            String replicaId, String address, boolean isVoter, long lagEntries, boolean isLogOnly, boolean isReady) {}
}
