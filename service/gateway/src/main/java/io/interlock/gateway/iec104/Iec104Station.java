package io.interlock.gateway.iec104;

import static io.interlock.core.Ranges.checkNumber;
import static java.util.Objects.requireNonNullElse;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.driver.StationProfile.EventQueue;
import io.interlock.gateway.driver.StationSettings;
import io.interlock.iec104.asdu.Asdu;
import io.interlock.iec104.asdu.InformationObject;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.iec104.pointlist.PointList.PointAddress;
import io.interlock.transport.DialOptions;
import java.util.List;
import java.util.Map;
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
        @Nullable List<String> cipherSuites)
        implements StationSettings {
    public Iec104Station {
        StationSettings.checkConnection(address, proxyAddress, timeZone, eventQueue);
        StationSettings.checkTls(plaintext, minTlsVersion, certificate, cipherSuites);
        StationSettings.checkTimes(maxCommandDelayMs, maxCacheAgeMs, interrogationIntervalMs);
        checkNumber("commandQualifier", commandQualifier, 0, 3);
        checkNumber("originatorAddress", originatorAddress, 0, 255);
        for (int type : requireNonNullElse(relayedTypes, List.<Integer>of())) {
            if (type < 104 || type > 127) {
                throw new InvalidInputException(
                        "relayedTypes has " + type
                                + ", expected system, parameter or file transfer types from 104 to 127; a pass_through row allows commands");
            }
        }
        if (Boolean.TRUE.equals(mirrorsOriginator) && Boolean.FALSE.equals(interrogationTermination)) {
            throw new InvalidInputException(
                    "mirrorsOriginator needs ACTCON and ACTTERM, but interrogationTermination is false");
        }
        checkNumber("interrogationGroup", interrogationGroup, 1, Asdu.MAX_INTERROGATION_GROUP);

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
        return StationSettings.replaceSettings(this, settings, Iec104Station.class);
    }

    public boolean usesDirectExecute(PointAddress point) {
        return usesDirectExecute(point.options().directExecute());
    }

    public boolean relaysType(int typeId) {
        return relayedTypes != null && relayedTypes.contains(typeId);
    }

    int getOriginatorAddress() {
        return requireNonNullElse(originatorAddress, 0);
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
}
