package io.interlock.systemtests.promises;

import static io.interlock.core.model.Action.CLOSE;
import static io.interlock.core.model.Action.OPEN;
import static io.interlock.systemtests.promises.Commands.assertOutcome;
import static io.interlock.systemtests.promises.Commands.assertRefused;
import static io.interlock.systemtests.promises.Commands.obtainPermit;
import static io.interlock.systemtests.promises.Commands.waitForPreview;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.client.Session;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Outcome;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Request;
import io.interlock.systemtests.harness.ClusterLogReporter;
import io.interlock.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The guarantees on readings, permits and overrides, on real processes. */
@ExtendWith(ClusterLogReporter.class)
class SwitchingPromisesTest {
    private static TestCluster cluster;

    private final Session operator = cluster.openSession("operator1");
    private final Session secondOperator = cluster.openSession("operator2");

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = TestCluster.start(
                directory,
                PromiseGrid.buildModel(),
                options -> options.withManualField(true).withHttps(true));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void waitForAllLinks() {
        cluster.waitForAllLinks();
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'silent': true}", "{'lagMs': 3000}"})
    void refusesOnlyCommandsThatDependOnStaleStation(String fault) throws InterruptedException {
        waitForPreview(operator, "A.Q8", CLOSE, Outcome.PERMITTED);
        cluster.updateField("/stations/C", fault);
        try {
            // The second check runs while the delayed readings of a lagging link are arriving.
            for (int check = 0; check < 2; check++) {
                Thread.sleep(Duration.ofMillis(2_010));
                Decision earthing = operator.requestPermit("A.Q8", CLOSE).join();
                assertRefused(earthing, ReasonCode.EARTH_NOT_ISOLATED);
                assertThat(earthing.reasons().getFirst().message()).contains("Carr", "Q9");
            }
            operator.cancelPermit(obtainPermit(operator, "C.Q0", OPEN)).join();
            operator.cancelPermit(obtainPermit(operator, "F.spare1", CLOSE)).join();
        } finally {
            cluster.updateField("/stations/C", "{'silent': false, 'lagMs': 0}");
        }
        waitForPreview(operator, "A.Q8", CLOSE, Outcome.PERMITTED);
    }

    @Test
    void permitsExactlyOneOfTwoRacingTies() {
        for (int round = 0; round < 20; round++) {
            var first = cluster.openSession("operator1", "r1").requestPermit("T.tie1", CLOSE);
            var second = cluster.openSession("operator2", "r2").requestPermit("T.tie2", CLOSE);
            boolean isFirstPermitted = first.join().outcome() == Outcome.PERMITTED;
            var refusal = (isFirstPermitted ? second : first).join();
            assertRefused(refusal, ReasonCode.UNSYNCHRONIZED_PARALLEL);
            assertThat(refusal.reasons().getFirst().conflict().permitId())
                    .isEqualTo(
                            (isFirstPermitted ? first : second).join().permit().id());
            cluster.openSession("supervisor1")
                    .cancelPermit(
                            (isFirstPermitted ? first : second).join().permit().id())
                    .join();
        }
    }

    @Test
    void dispatchesPermitOnceAcrossReplicas() {
        String permitId = obtainPermit(operator, "F.spare2", CLOSE);
        List<CompletableFuture<Decision>> attempts = cluster.getReplicaIds().stream()
                .map(id -> cluster.openSession("operator1", id).dispatchPermit(permitId))
                .toList();
        assertThat(attempts)
                .map(attempt -> attempt.join().outcome())
                .containsExactlyInAnyOrder(Outcome.DISPATCHED, Outcome.REFUSED, Outcome.REFUSED);
        assertRefused(operator.dispatchPermit(permitId).join(), ReasonCode.PERMIT_USED);
    }

    @Test
    void expiresPermitAfterThirtySeconds() throws InterruptedException {
        String permitId = obtainPermit(operator, "F.spare3", CLOSE);
        Thread.sleep(Duration.ofMillis(30_010));
        assertRefused(operator.dispatchPermit(permitId).join(), ReasonCode.PERMIT_EXPIRED);
    }

    @Test
    void voidsOnlyPermitWhoseSectionChanged() {
        String affectedPermitId = obtainPermit(operator, "F.spare4", CLOSE);
        String unaffectedPermitId = obtainPermit(operator, "F.spare5", CLOSE);
        cluster.updateField("/sensors/F.voltage4", "{'kv': 132}");
        cluster.updateField("/sensors/F.voltage4", "{'kv': 0}");
        // A station's stream is ordered, so this later change proves that the two above have arrived.
        cluster.updateField("/devices/F.spare6", "{'position': 'CLOSED'}");
        waitForPreview(operator, "F.spare6", CLOSE, Outcome.REFUSED);

        assertRefused(operator.dispatchPermit(affectedPermitId).join(), ReasonCode.SECTION_CHANGED);
        assertOutcome(operator.dispatchPermit(unaffectedPermitId).join(), Outcome.DISPATCHED);
    }

    @Test
    void overrideNeedsTwoUsersAndCoversOneCommand() {
        Decision refusal = operator.requestPermit("F.feeder7", OPEN).join();
        assertRefused(refusal, ReasonCode.LOAD_INTERRUPTION);
        String overrideId = operator.requestOverride(refusal.decisionId(), "conductor on the road")
                .join()
                .id();
        assertThat(isPermittedWithOverride("F.feeder7", overrideId)).isFalse();
        assertThatThrownBy(() -> operator.approveOverride(overrideId).join()).hasMessageContaining("(HTTP 4");

        secondOperator.approveOverride(overrideId).join();
        assertThat(isPermittedWithOverride("F.feeder8", overrideId)).isFalse();
        assertThat(isPermittedWithOverride("F.feeder7", overrideId)).isTrue();
        assertThat(isPermittedWithOverride("F.feeder7", overrideId)).isFalse();
    }

    @Test
    void rejectsOverrideOfLockedRule() {
        cluster.updateField("/devices/B.Q9", "{'position': 'CLOSED'}");
        try {
            waitForPreview(operator, "A.Q8", CLOSE, Outcome.REFUSED);
            Decision refusal = operator.requestPermit("A.Q8", CLOSE).join();
            assertRefused(refusal, ReasonCode.EARTH_ENERGIZED);
            assertThatThrownBy(() -> operator.requestOverride(refusal.decisionId(), "urgent")
                            .join())
                    .hasMessageContaining("(HTTP 4");
        } finally {
            cluster.updateField("/devices/B.Q9", "{'position': 'OPEN'}");
        }
    }

    private boolean isPermittedWithOverride(String device, String overrideId) {
        Decision decision = operator.submitCommand(
                        new Request.Command(UUID.randomUUID().toString(), device, OPEN, false, overrideId, false))
                .join();
        if (decision.permit() != null) {
            operator.cancelPermit(decision.permit().id()).join();
        }
        return decision.outcome() == Outcome.PERMITTED;
    }
}
