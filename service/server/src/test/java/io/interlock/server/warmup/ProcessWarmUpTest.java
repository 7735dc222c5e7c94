package io.interlock.server.warmup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replica.ServiceException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ProcessWarmUpTest {
    @Test
    void waitsForAReplicaThatIsStillCatchingUp() {
        AtomicInteger queryCount = new AtomicInteger();

        String result = ProcessWarmUp.retryUntilAvailable(() -> queryCount.incrementAndGet() < 3
                ? failedFuture(ServiceException.createNoQuorum())
                : completedFuture("model"));

        assertThat(result).isEqualTo("model");
    }

    @Test
    void stopsWaitingAfterAnInterrupt() {
        String result = ProcessWarmUp.retryUntilAvailable(() -> {
            Thread.currentThread().interrupt();
            return failedFuture(ServiceException.createNoQuorum());
        });

        assertThat(Thread.interrupted()).isTrue();
        assertThat(result).isNull();
    }
}
