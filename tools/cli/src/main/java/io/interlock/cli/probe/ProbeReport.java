package io.interlock.cli.probe;

import io.interlock.gateway.driver.StationProfile.EventQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings that a {@link ProfileProbe} has found evidence for. A null one was not measured, and keeps its default.
 *
 * @param findings what was observed, as sentences
 */
public record ProbeReport(
        String station,
        @Nullable EventQueue eventQueue,
        @Nullable Long maxCacheAgeMs,
        @Nullable Boolean mirrorsOriginator,
        List<String> findings) {
    public boolean isComplete() {
        return eventQueue != null && maxCacheAgeMs != null;
    }
}
