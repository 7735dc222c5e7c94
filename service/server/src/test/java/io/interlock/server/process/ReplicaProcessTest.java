package io.interlock.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReplicaProcessTest {
    @Test
    void abandonsAResourceWhoseCloseBlocks() {
        CompletableFuture<Boolean> sync = new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.MINUTES);

        ReplicaProcess.closeResource(sync::join, Duration.ofMillis(10));

        assertThat(sync.complete(true)).as("the sync was still pending").isTrue();
    }
}
