package io.interlock.systemtests.proxy;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.StationLink;
import io.interlock.core.testing.KnownBugs;
import io.interlock.replica.QueryClass;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The age that a read of the links reports for the only station of a cluster, whose log is idle while that is silent. */
class LinkAgeTest extends AbstractProxyTest {
    /** Covers a reply that is in flight at the pause. */
    private static final long TOLERANCE_MS = 10;

    @Test
    void reportsAnAgeBelowTheDurationOfTheSilence() throws IOException {
        startGateways(PROXY);
        rtuProcess.pause();
        long pauseNs = world.getTimeNs();
        List<Long> errorsMs = new ArrayList<>();
        for (int sample = 0; sample < 15; sample++) {
            runForMs(100);
            long silenceMs = NANOSECONDS.toMillis(world.getTimeNs() - pauseNs);
            StationLink link = group.awaitResult(group.getLeader()
                    .getService()
                    .queryVersion("alice", QueryClass.INTERACTIVE, state -> state.getStationLink(0)));
            errorsMs.add(silenceMs - link.ageMs());
        }

        assertThat(errorsMs).allMatch(errorMs -> errorMs < 500 + TOLERANCE_MS);
        KnownBugs.expectFailure("known bug 33", () -> assertThat(errorsMs).allMatch(errorMs -> errorMs < TOLERANCE_MS));
    }
}
