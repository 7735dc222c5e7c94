package io.interlock.gateway.dnp3;

import static io.interlock.core.Ranges.checkNumber;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.interlock.core.InvalidInputException;
import io.interlock.dnp3.link.DataLinkFrame;
import io.interlock.dnp3.pointlist.Dnp3Point;
import io.interlock.gateway.driver.StationProfile.EventQueue;
import io.interlock.gateway.driver.StationSettings;
import io.interlock.protocol.codec.Json;
import io.interlock.transport.DialOptions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The settings of one DNP3 station, as docs/dnp3.md describes them. Null selects the default. */
public record Dnp3Station(
        String station,
        String address,
        @Nullable String timeZone,
        boolean plaintext,
        @Nullable String minTlsVersion,
        DialOptions.@Nullable ForeignCertificate certificate,
        @Nullable List<String> cipherSuites,
        @Nullable Boolean singleActiveConnection,
        @Nullable EventQueue eventQueue,
        @Nullable Integer maxCacheAgeMs,
        @Nullable Integer interrogationIntervalMs,
        @Nullable Boolean directExecute,
        @Nullable Integer maxCommandDelayMs,
        @Nullable String proxyAddress,
        @Nullable Boolean shadow,
        @Nullable Boolean requireVerified,
        @Nullable Integer masterAddress,
        @Nullable Integer pulseMs,
        @Nullable Integer responseTimeoutMs,
        @Nullable Integer confirmTimeoutMs,
        @Nullable Boolean readRanges,
        @Nullable Boolean halfDuplex,
        @Nullable Boolean clockSync,
        @Nullable Set<Integer> relayedFunctions)
        implements StationSettings {
    /** The cold and the warm restart. */
    private static final Set<Integer> RELAYABLE_FUNCTIONS = Set.of(13, 14);

    public Dnp3Station {
        if (relayedFunctions != null && !RELAYABLE_FUNCTIONS.containsAll(relayedFunctions)) {
            throw new InvalidInputException("relayedFunctions is " + relayedFunctions
                    + ", expected only 13 (cold restart) and 14 (warm restart)");
        }
        StationSettings.checkConnection(address, proxyAddress, timeZone, eventQueue);
        StationSettings.checkTls(plaintext, minTlsVersion, certificate, cipherSuites);
        StationSettings.checkTimes(maxCommandDelayMs, maxCacheAgeMs, interrogationIntervalMs);
        checkNumber("masterAddress", masterAddress, 0, DataLinkFrame.MAX_ADDRESS);
        checkNumber("pulseMs", pulseMs, 0, Dnp3Point.MAX_PULSE_MS);
        checkNumber("responseTimeoutMs", responseTimeoutMs, 1_000, 60_000);
        checkNumber("confirmTimeoutMs", confirmTimeoutMs, 100, 600_000);
    }

    /** Returns a station with the default settings. */
    public static Dnp3Station of(String station, String address) {
        return Json.read(Json.write(Map.of("station", station, "address", address)), Dnp3Station.class);
    }

    /** Returns a copy in which {@code settings}, by their names in the configuration file, are replaced. */
    public Dnp3Station withSettings(Map<String, ?> settings) {
        return StationSettings.replaceSettings(this, settings, Dnp3Station.class);
    }

    public int resolveMasterAddress() {
        return requireNonNullElse(masterAddress, 1);
    }

    public int resolvePulseMs() {
        return requireNonNullElse(pulseMs, 1_000);
    }

    long resolveResponseTimeoutNs() {
        return MILLISECONDS.toNanos(requireNonNullElse(responseTimeoutMs, 4_000));
    }

    long resolveConfirmTimeoutNs() {
        return MILLISECONDS.toNanos(requireNonNullElse(confirmTimeoutMs, 10_000));
    }

    boolean readsRanges() {
        return requireNonNullElse(readRanges, false);
    }

    boolean usesHalfDuplex() {
        return requireNonNullElse(halfDuplex, false);
    }

    public boolean relaysFunction(int function) {
        return relayedFunctions != null && relayedFunctions.contains(function);
    }

    /** Behind a proxy, the SCADA gets the request for the time. */
    boolean setsClock() {
        return requireNonNullElse(clockSync, proxyAddress == null) && !isShadow();
    }
}
