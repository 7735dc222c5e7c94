package io.interlock.replica.field;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.telemetry.StationReport;
import io.interlock.protocol.gateway.GatewayToReplica.LinkState;
import io.interlock.protocol.gateway.GatewayToReplica.ReportBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Station A is linked to g1 and g2, and the previous leader followed g2. */
class StreamSelectorTest {
    private final List<String> askedGateways = new ArrayList<>();
    private long appliedEpoch = getEpoch("g2");
    private final StreamSelector selector = new StreamSelector(
            station -> appliedEpoch, station -> List.of("g1", "g2"), (gateway, station) -> askedGateways.add(gateway));

    @BeforeEach
    void linkBothGateways() {
        setLink("g1", true, true);
        setLink("g2", true, true);
    }

    @Test
    void keepsTheAppliedStreamWhileItKeepsUp() {
        for (long timeMs = 0; timeMs < 5000; timeMs += 500) {
            assertThat(isAccepted("g1", timeMs + 400)).isFalse();
            assertThat(isAccepted("g2", timeMs + 450)).isTrue();
            setLink("g2", true, true);
        }
        assertThat(askedGateways).isEmpty();
    }

    @Test
    void failsOverAtOnceWhenTheSelectedGatewayDisconnects() {
        assertThat(isAccepted("g2", 0)).isTrue();
        selector.removeGateway("g2");
        assertThat(askedGateways).containsExactly("g1");
        assertThat(isAccepted("g1", 1)).isTrue();
    }

    @Test
    void failsOverWhenTheAppliedStreamStallsAndDoesNotReturn() {
        assertThat(isAccepted("g1", 0)).isFalse();
        selector.checkSelections(50, Set.of());
        assertThat(isAccepted("g1", 500)).isFalse();
        selector.checkSelections(750, Set.of());
        assertThat(isAccepted("g1", 1000)).isTrue();
        assertThat(isAccepted("g2", 1200)).isFalse();
    }

    @Test
    void stopsWaitingForTheAppliedStreamOnceEveryGatewayReportsAnother() {
        appliedEpoch = getEpoch("g2 before its restart");

        assertThat(isAccepted("g1", 0)).isFalse();
        assertThat(isAccepted("g2", 1)).isTrue();
        assertThat(isAccepted("g1", 2)).isFalse();
    }

    @Test
    void followsTheFirstLinkThatReturnsAfterBothWereLost() {
        assertThat(isAccepted("g2", 0)).isTrue();
        setLink("g1", false, false);
        setLink("g2", false, false);
        setLink("g1", true, false);
        assertThat(isAccepted("g1", 100)).isTrue();
    }

    @Test
    void keepsTheStreamOfAStationThatAnswersBothGatewaysTogether() {
        for (long timeMs = 0; timeMs < 8000; timeMs += 950) {
            assertThat(isAccepted("g1", timeMs)).isFalse();
            selector.checkSelections(timeMs + 960, Set.of());
            assertThat(isAccepted("g2", timeMs)).isTrue();
        }
        assertThat(askedGateways).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "1500,1800,,false",
        "1500,1900,,true",
        "900,2000,,false",
        "900,2001,,true",
        "500,900,g2,true",
        "500,2001,g1,false",
        "3000,6100,,false",
        "6000,9000,,true"
    })
    void failsOverOnlyFromALostOrStaleStream(
            long standbyWatermarkMs, long logTimeMs, String silentGateway, boolean isExpected) {
        assertThat(isAccepted("g2", 0)).isTrue();
        assertThat(isAccepted("g1", standbyWatermarkMs)).isFalse();

        selector.checkSelections(logTimeMs, silentGateway == null ? Set.of() : Set.of(silentGateway));

        assertThat(askedGateways.contains("g1")).isEqualTo(isExpected);
        assertThat(isAccepted("g1", standbyWatermarkMs)).isEqualTo(isExpected);
    }

    private void setLink(String gateway, boolean isUp, boolean hasAllLinks) {
        selector.selectReports(
                gateway,
                new ReportBatch(1, "catalog", 1, List.of(), hasAllLinks, List.of(new LinkState("A", isUp, true))));
    }

    private boolean isAccepted(String gateway, long watermarkMs) {
        var report = new StationReport(
                "A",
                getEpoch(gateway),
                0,
                0,
                null,
                List.of(),
                List.of(),
                new StationReport.Watermark(1, watermarkMs, 0));
        return selector.selectReports(gateway, new ReportBatch(1, "catalog", 1, List.of(report), false, List.of()))
                .reports()
                .contains(report);
    }

    private static long getEpoch(String gateway) {
        return gateway.hashCode();
    }
}
