package io.interlock.core.analysis;

import java.util.HashMap;
import java.util.Map;

/** Tells which conditions have lasted for 5 s, over consecutive scans. */
final class OnDelay {
    private static final long DELAY_MS = 5_000;

    private Map<String, Long> previousStartMsById = Map.of();
    private Map<String, Long> startMsById = new HashMap<>();

    /** Discards the conditions that the previous scan did not report. */
    void startScan() {
        previousStartMsById = startMsById;
        startMsById = new HashMap<>();
    }

    /** Reports that the condition of {@code id} holds, and returns whether it has done so for the delay. */
    boolean reportCondition(String id, long logTimeMs) {
        long startMs = previousStartMsById.getOrDefault(id, logTimeMs);
        startMsById.put(id, startMs);
        return logTimeMs - startMs >= DELAY_MS;
    }
}
