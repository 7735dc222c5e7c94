package io.interlock.gateway.driver;

import static io.interlock.core.Ranges.checkNumber;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.core.InvalidInputException;
import io.interlock.gateway.driver.StationProfile.EventQueue;
import io.interlock.protocol.codec.Json;
import io.interlock.transport.Addresses;
import io.interlock.transport.DialOptions;
import java.security.NoSuchAlgorithmException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The settings that a dialed station has with every protocol, as docs/stations.md describes them. Null selects the default. */
public interface StationSettings {
    String station();

    String address();

    @Nullable
    String timeZone();

    boolean plaintext();

    @Nullable
    String minTlsVersion();

    DialOptions.@Nullable ForeignCertificate certificate();

    @Nullable
    List<String> cipherSuites();

    @Nullable
    Boolean singleActiveConnection();

    @Nullable
    EventQueue eventQueue();

    @Nullable
    Integer maxCacheAgeMs();

    @Nullable
    Integer interrogationIntervalMs();

    @Nullable
    Boolean directExecute();

    @Nullable
    Integer maxCommandDelayMs();

    @Nullable
    String proxyAddress();

    @Nullable
    Boolean shadow();

    @Nullable
    Boolean requireVerified();

    default boolean usesSingleActiveConnection() {
        return requireNonNullElse(singleActiveConnection(), false)
                || proxyAddress() != null
                || isShadow()
                || eventQueue() == EventQueue.EXCLUSIVE;
    }

    default StationProfile getProfile() {
        boolean hasListeningStandby = eventQueue() == EventQueue.PER_CONNECTION && !usesSingleActiveConnection();
        return new StationProfile(
                requireNonNullElse(
                        eventQueue(), usesSingleActiveConnection() ? EventQueue.EXCLUSIVE : EventQueue.SHARED),
                requireNonNullElse(maxCacheAgeMs(), StationProfile.DEFAULT_MAX_CACHE_AGE_MS),
                hasListeningStandby,
                hasListeningStandby || eventQueue() == EventQueue.EXCLUSIVE);
    }

    default boolean isShadow() {
        return requireNonNullElse(shadow(), false);
    }

    default boolean requiresVerified() {
        return requireNonNullElse(requireVerified(), true);
    }

    /** Returns how long after the delivery deadline the station may still accept an execute. */
    default int getMaxCommandDelayMs() {
        return requireNonNullElse(maxCommandDelayMs(), 10_000);
    }

    default ZoneId getZone() {
        return parseZone(timeZone());
    }

    default boolean allowsTls12() {
        return "1.2".equals(minTlsVersion());
    }

    default List<String> listCipherSuites() {
        return requireNonNullElse(cipherSuites(), List.of());
    }

    /** {@code pointSetting} is that of a row of the point list. */
    default boolean usesDirectExecute(@Nullable Boolean pointSetting) {
        return requireNonNullElse(pointSetting, requireNonNullElse(directExecute(), false));
    }

    default long getInterrogationIntervalNs(long defaultIntervalNs) {
        Integer intervalMs = interrogationIntervalMs();
        return intervalMs == null ? defaultIntervalNs : MILLISECONDS.toNanos(intervalMs);
    }

    /** Returns a copy of {@code original} in which {@code settings}, by their names in the configuration file, are replaced. */
    static <S extends StationSettings> S replaceSettings(S original, Map<String, ?> settings, Class<S> type) {
        ObjectNode fields = Json.getMapper().valueToTree(original);
        settings.forEach(fields::putPOJO);
        return Json.read(Json.write(fields), type);
    }

    static void checkDistinctStations(List<? extends StationSettings> stations) {
        Set<String> stationIds = new HashSet<>();
        for (StationSettings station : stations) {
            if (!stationIds.add(station.station())) {
                throw new InvalidInputException("station '" + station.station() + "' is listed twice");
            }
        }
    }

    /** Throws {@link InvalidInputException}, naming {@code field}, unless {@code address} is {@code host:port}. */
    static void checkAddress(String field, String address) {
        try {
            Addresses.parse(address);
        } catch (IllegalArgumentException exception) {
            throw new InvalidInputException(field + ": " + exception.getMessage(), exception);
        }
    }

    static void checkConnection(
            String address, @Nullable String proxyAddress, @Nullable String timeZone, @Nullable EventQueue eventQueue) {
        checkAddress("address", address);
        if (proxyAddress != null) {
            checkAddress("proxyAddress", proxyAddress);
        }
        parseZone(timeZone);
        if (eventQueue == EventQueue.SHARED && proxyAddress != null) {
            throw new InvalidInputException(
                    "eventQueue is 'shared', but a station with a proxyAddress needs 'exclusive' or 'perConnection'");
        }
    }

    static void checkTls(
            boolean plaintext,
            @Nullable String minTlsVersion,
            DialOptions.@Nullable ForeignCertificate certificate,
            @Nullable List<String> cipherSuites) {
        if (minTlsVersion != null && !List.of("1.2", "1.3").contains(minTlsVersion)) {
            throw new InvalidInputException("minTlsVersion is '" + minTlsVersion + "', expected '1.2' or '1.3'");
        }
        if (plaintext && (certificate != null || cipherSuites != null)) {
            throw new InvalidInputException("plaintext is true, but certificate or cipherSuites is set");
        }
        if (cipherSuites != null) {
            checkCipherSuites(cipherSuites, minTlsVersion);
        }
    }

    static void checkTimes(
            @Nullable Integer maxCommandDelayMs,
            @Nullable Integer maxCacheAgeMs,
            @Nullable Integer interrogationIntervalMs) {
        checkNumber("maxCommandDelayMs", maxCommandDelayMs, 0, 600_000);
        checkNumber("maxCacheAgeMs", maxCacheAgeMs, 0, 600_000);
        checkNumber("interrogationIntervalMs", interrogationIntervalMs, 100, 1500);
    }

    private static void checkCipherSuites(List<String> suites, @Nullable String minTlsVersion) {
        if (!"1.2".equals(minTlsVersion)) {
            throw new InvalidInputException("cipherSuites adds suites of TLS 1.2, so minTlsVersion must be '1.2'");
        }
        List<String> enabledSuites;
        try {
            enabledSuites =
                    List.of(SSLContext.getDefault().getDefaultSSLParameters().getCipherSuites());
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the Java runtime has no TLS", exception);
        }
        for (String suite : suites) {
            if (!enabledSuites.contains(suite)) {
                throw new InvalidInputException("cipherSuites has '" + suite
                        + "', expected an IANA name such as TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA256 that the Java runtime's"
                        + " jdk.tls.disabledAlgorithms does not exclude");
            }
        }
    }

    private static ZoneId parseZone(@Nullable String timeZone) {
        try {
            return timeZone == null ? ZoneOffset.UTC : ZoneId.of(timeZone);
        } catch (DateTimeException exception) {
            throw new InvalidInputException(
                    "timeZone is '" + timeZone + "', expected a zone such as UTC or Europe/London", exception);
        }
    }
}
