package io.interlock.gateway.iec104;

import static io.interlock.core.Ranges.checkNumber;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.interlock.core.InvalidInputException;
import io.interlock.gateway.driver.StationProfile;
import io.interlock.gateway.driver.StationProfile.EventQueue;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.protocol.codec.Json;
import io.interlock.transport.Addresses;
import io.interlock.transport.DialOptions;
import java.security.NoSuchAlgorithmException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one IEC 60870-5-104 station, as docs/stations.md describes them. Null selects the default.
 *
 * @param timeZone the zone of the station's time tags
 * @param plaintext true to connect without TLS, for a link that is protected by other means
 */
public record Iec104Station(
        String station,
        String address,
        @Nullable String timeZone,
        boolean plaintext,
        @Nullable String minTlsVersion,
        @Nullable LinkParameters link,
        @Nullable Boolean singleActiveConnection,
        @Nullable Boolean directExecute,
        @Nullable Boolean commandTimeTags,
        @Nullable Integer commandQualifier,
        @Nullable Integer maxCommandDelayMs,
        @Nullable Integer interrogationGroup,
        @Nullable Integer interrogationIntervalMs,
        @Nullable Boolean interrogationTermination,
        @Nullable Boolean readMissingPoints,
        @Nullable Integer clockSyncIntervalSeconds,
        @Nullable String proxyAddress,
        @Nullable Boolean shadow,
        @Nullable Boolean requireVerified,
        @Nullable Integer originatorAddress,
        @Nullable List<Integer> relayedTypes,
        @Nullable EventQueue eventQueue,
        @Nullable Integer maxCacheAgeMs,
        @Nullable Boolean mirrorsOriginator,
        DialOptions.@Nullable ForeignCertificate certificate,
        @Nullable List<String> cipherSuites) {
    public Iec104Station {
        checkAddress("address", address);
        if (proxyAddress != null) {
            checkAddress("proxyAddress", proxyAddress);
        }
        parseZone(timeZone);
        if (minTlsVersion != null && !List.of("1.2", "1.3").contains(minTlsVersion)) {
            throw new InvalidInputException("minTlsVersion is '" + minTlsVersion + "', expected '1.2' or '1.3'");
        }
        if (plaintext && (certificate != null || cipherSuites != null)) {
            throw new InvalidInputException("plaintext is true, but certificate or cipherSuites is set");
        }
        if (cipherSuites != null) {
            checkCipherSuites(cipherSuites, minTlsVersion);
        }
        checkNumber("commandQualifier", commandQualifier, 0, 3);
        checkNumber("originatorAddress", originatorAddress, 0, 255);
        for (int type : requireNonNullElse(relayedTypes, List.<Integer>of())) {
            if (type < 104 || type > 127) {
                throw new InvalidInputException(
                        "relayedTypes has " + type
                                + ", expected system, parameter or file transfer types from 104 to 127; a pass_through row allows commands");
            }
        }
        checkNumber("maxCommandDelayMs", maxCommandDelayMs, 0, 600_000);
        checkNumber("maxCacheAgeMs", maxCacheAgeMs, 0, 600_000);
        if (eventQueue == EventQueue.SHARED && proxyAddress != null) {
            throw new InvalidInputException(
                    "eventQueue is 'shared', but a station with a proxyAddress needs 'exclusive' or 'perConnection'");
        }
        if (Boolean.TRUE.equals(mirrorsOriginator) && Boolean.FALSE.equals(interrogationTermination)) {
            throw new InvalidInputException(
                    "mirrorsOriginator needs ACTCON and ACTTERM, but interrogationTermination is false");
        }
        checkNumber("interrogationGroup", interrogationGroup, 1, Asdu.MAX_INTERROGATION_GROUP);
        checkNumber("interrogationIntervalMs", interrogationIntervalMs, 100, 1500);
        checkNumber("clockSyncIntervalSeconds", clockSyncIntervalSeconds, 1, 7 * 24 * 3600);
    }

    /** Returns a station with the default settings. */
    public static Iec104Station of(String station, String address) {
        return new Iec104Station(
                station, address, null, false, null, null, null, null, null, null, null, null, null, null, null, null,
                null, null, null, null, null, null, null, null, null, null);
    }

    /** Returns a copy in which {@code settings}, by their names in the configuration file, are replaced. */
    public Iec104Station withSettings(Map<String, ?> settings) {
        ObjectNode fields = Json.getMapper().valueToTree(this);
        settings.forEach(fields::putPOJO);
        return Json.read(Json.write(fields), Iec104Station.class);
    }

    /** Throws {@link InvalidInputException}, naming {@code field}, unless {@code address} is {@code host:port}. */
    public static void checkAddress(String field, String address) {
        try {
            Addresses.parse(address);
        } catch (IllegalArgumentException exception) {
            throw new InvalidInputException(field + ": " + exception.getMessage(), exception);
        }
    }

    public boolean usesSingleActiveConnection() {
        return requireNonNullElse(singleActiveConnection, false)
                || proxyAddress != null
                || isShadow()
                || eventQueue == EventQueue.EXCLUSIVE;
    }

    public StationProfile getProfile() {
        boolean hasListeningStandby = eventQueue == EventQueue.PER_CONNECTION && !usesSingleActiveConnection();
        return new StationProfile(
                requireNonNullElse(eventQueue, usesSingleActiveConnection() ? EventQueue.EXCLUSIVE : EventQueue.SHARED),
                requireNonNullElse(maxCacheAgeMs, StationProfile.DEFAULT_MAX_CACHE_AGE_MS),
                hasListeningStandby,
                hasListeningStandby || eventQueue == EventQueue.EXCLUSIVE);
    }

    public boolean isShadow() {
        return requireNonNullElse(shadow, false);
    }

    public boolean requiresVerified() {
        return requireNonNullElse(requireVerified, true);
    }

    public boolean usesDirectExecute(PointAddress point) {
        return requireNonNullElse(point.options().directExecute(), requireNonNullElse(directExecute, false));
    }

    public boolean relaysType(int typeId) {
        return relayedTypes != null && relayedTypes.contains(typeId);
    }

    int getOriginatorAddress() {
        return requireNonNullElse(originatorAddress, 0);
    }

    /** Returns how long after the delivery deadline the station may still accept an execute. */
    public int getMaxCommandDelayMs() {
        return requireNonNullElse(maxCommandDelayMs, 10_000);
    }

    public ZoneId getZone() {
        return parseZone(timeZone);
    }

    boolean allowsTls12() {
        return "1.2".equals(minTlsVersion);
    }

    List<String> listCipherSuites() {
        return requireNonNullElse(cipherSuites, List.of());
    }

    boolean usesCommandTimeTags() {
        return requireNonNullElse(commandTimeTags, true);
    }

    int getCommandQualifierBits(PointAddress point) {
        return requireNonNullElse(point.options().qualifier(), requireNonNullElse(commandQualifier, 0))
                << InformationObject.COMMAND_QUALIFIER_SHIFT;
    }

    public int getInterrogationQualifier() {
        return Asdu.GENERAL_INTERROGATION + requireNonNullElse(interrogationGroup, 0);
    }

    public boolean expectsInterrogationTermination() {
        return requireNonNullElse(interrogationTermination, true);
    }

    boolean hasMirroredOriginator() {
        return requireNonNullElse(mirrorsOriginator, false);
    }

    boolean readsMissingPoints() {
        return requireNonNullElse(readMissingPoints, false);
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
