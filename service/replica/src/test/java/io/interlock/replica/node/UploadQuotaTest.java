package io.interlock.replica.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.interlock.replica.ServiceException;
import org.junit.jupiter.api.Test;

class UploadQuotaTest {
    private final UploadQuota quota = new UploadQuota();

    @Test
    void refusesAUserAtTheLimitUntilAProposalOrTheEndOfTheWindow() {
        for (int count = 0; count < UploadQuota.MAX_UNPROPOSED_CHUNKS; count++) {
            quota.acquireChunk("alice", count);
        }
        assertThatThrownBy(() -> quota.acquireChunk("alice", 2_000)).hasMessageContaining("128 MiB");
        quota.acquireChunk("bob", 2_000);

        quota.releaseChunks("alice", 1);
        quota.acquireChunk("alice", 2_000);
        assertThatThrownBy(() -> quota.acquireChunk("alice", UploadQuota.WINDOW_NS - 1))
                .isInstanceOf(ServiceException.class);
        quota.acquireChunk("alice", UploadQuota.WINDOW_NS);
    }
}
