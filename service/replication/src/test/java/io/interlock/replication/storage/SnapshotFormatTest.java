package io.interlock.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.replication.model.ClusterState;
import io.interlock.replication.model.Decoder;
import io.interlock.replication.model.MemberId;
import io.interlock.replication.model.Membership;
import io.interlock.replication.model.Operation;
import io.interlock.replication.model.Snapshot;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotFormatTest {
    private static final Membership VOTERS =
            new Membership(List.of(new MemberId("r1", 0), new MemberId("r2", 0)), List.of());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendsRemovedAddressesToTheFieldsOfRelease4(boolean isVoterRemoved) throws IOException {
        ClusterState cluster = new ClusterState(VOTERS, Map.of("r1", "a:1", "r2", "b:1"), Map.of("r2", 7L))
                .applyOperation(new Operation.SetAddress("r2", isVoterRemoved ? "" : "b:1"));

        byte[] file = SnapshotStore.encodeSnapshot(new Snapshot(9, 2, cluster, new byte[] {1}, new byte[] {2}));

        assertThat(SnapshotStore.decodeSnapshot("file", file).cluster()).isEqualTo(cluster);
        Decoder body = Frames.openFirstBody("file", file);
        assertThat(List.of(
                        body.readIndex(),
                        body.readInt(),
                        body.readMembership(),
                        body.readMap(body::readString),
                        body.readMap(body::readLong)))
                .isEqualTo(List.of(9L, 2, VOTERS, cluster.addresses(), cluster.bootNonces()));
        assertThat(body.readBytes()).containsExactly(1);
        assertThat(body.readBoolean()).isTrue();
        assertThat(body.readBytes()).containsExactly(2);
        assertThat(body.hasRemaining()).isEqualTo(isVoterRemoved);
    }
}
