package io.interlock.replica.commit;

import io.interlock.core.api.Role;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.User;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;
import java.util.List;

public final class TestStates {
    private TestStates() {}

    /** Returns a state with the operator and administrator alice and the breaker Q0, which has never reported. */
    public static InterlockState createSingleBreakerState() {
        ModelDefinition model = new TestNetworkBuilder()
                .addBreaker("Q0", "bus", "bay", Position.OPEN)
                .buildDefinition();
        EntryContent.Account account = new EntryContent.Account(
                new User("alice", List.of(Role.OPERATOR, Role.ADMINISTRATOR), true, List.of(), false), List.of());
        byte[] snapshot = ReplicaSnapshot.encodeInitialSnapshot(
                new EntryContent.Bootstrap(1, ModelCodec.encodeModel(model), RuleModes.DEFAULTS, List.of(account)), 0);
        return BinaryCodec.decode(snapshot, ReplicaSnapshot.class)
                .restoreState(new ModelCache(ModelCodec::decodeModel));
    }
}
