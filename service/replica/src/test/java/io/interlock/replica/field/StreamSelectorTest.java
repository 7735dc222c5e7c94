package io.interlock.replica.field;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.telemetry.StationReport;
import io.interlock.protocol.gateway.GatewayToReplica.LinkState;
import io.interlock.protocol.gateway.GatewayToReplica.ReportBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
        assertThat(isAccepted("g1", 500)).isFalse();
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
                .contains(report);
    }

    private static long getEpoch(String gateway) {
        return gateway.hashCode();
    }
}
