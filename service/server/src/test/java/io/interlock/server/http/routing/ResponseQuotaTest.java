package io.interlock.server.http.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.Promise;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResponseQuotaTest {
    private final ResponseQuota quota = new ResponseQuota();
    private final Promise<Void> write = Promise.promise();

    @Test
    void stalledReaderHoldsHalfOfTheBytesUntilItsWritesComplete() {
        assertThat(countAdmittedWrites("alice", 1 << 20)).isEqualTo(16);
        assertThat(countAdmittedWrites("alice", 1 << 10)).isEqualTo(100);
        assertThat(countAdmittedWrites("bob", 1 << 20)).isEqualTo(8);

        write.complete();

        assertThat(countAdmittedWrites("alice", 1 << 20)).isEqualTo(100);
    }

    private long countAdmittedWrites(String client, int byteCount) {
        return IntStream.range(0, 100)
                .filter(attempt -> quota.tryWrite(client, null, byteCount, write::future))
                .count();
    }
}
