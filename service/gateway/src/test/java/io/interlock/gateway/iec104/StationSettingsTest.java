package io.interlock.gateway.iec104;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.core.InvalidInputException;
import io.interlock.gateway.driver.StationProfile;
import io.interlock.iec104.link.LinkParameters;
import io.interlock.protocol.codec.Json;
import io.interlock.transport.DialOptions;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StationSettingsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'plaintext': true                                     | SHARED         | 10000 | false
            'singleActiveConnection': true                        | EXCLUSIVE      | 10000 | true
            'eventQueue': 'exclusive'                             | EXCLUSIVE      | 10000 | true
            'eventQueue': 'perConnection', 'maxCacheAgeMs': 0     | PER_CONNECTION | 0     | false
            """)
    void derivesTheProfile(
            String members, StationProfile.EventQueue queue, long maxCacheAgeMs, boolean isSingleActive) {
        Iec104Station station = parseStation(members);

        assertThat(station.getProfile().eventQueue()).isEqualTo(queue);
        assertThat(station.getProfile().maxCacheAgeMs()).isEqualTo(maxCacheAgeMs);
        assertThat(station.usesSingleActiveConnection()).isEqualTo(isSingleActive);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'eventQueue': 'each'                                                 | [exclusive, perConnection, shared]
            'eventQueue': 'shared', 'proxyAddress': 'g1:2404'                    | a station with a proxyAddress needs
            'maxCacheAgeMs': -1                                                  | maxCacheAgeMs
            'cipherSuites': ['TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA256']            | minTlsVersion must be
            'minTlsVersion': '1.2', 'cipherSuites': ['AES128-SHA']               | expected an IANA name
            'plaintext': true, 'certificate': {'authority': 'ca', 'name': 'rtu'} | plaintext is true
            """)
    void rejectsInvalidSettings(String members, String expectedMessage) {
        assertThatThrownBy(() -> parseStation(members))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void endsRetransmissionsBeforeTheMaximumCommandDelay() {
        Iec104Station station = parseStation("'certificate': {'authority': 'ca.pem', 'name': 'rtu'}");
        Outstation outstation =
                new Outstation(List.of(new ConfiguredStation(station, List.of())), LinkParameters.DEFAULT);

        assertThat(outstation.createDialOptions())
                .isEqualTo(new DialOptions(
                        30_000, 8_000, false, List.of(), new DialOptions.ForeignCertificate(Path.of("ca.pem"), "rtu")));
    }

    private static Iec104Station parseStation(String members) {
        String json = "{'station': 'A', 'address': 'rtu:2404', " + members + "}";
        return Json.read(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8), Iec104Station.class);
    }
}
