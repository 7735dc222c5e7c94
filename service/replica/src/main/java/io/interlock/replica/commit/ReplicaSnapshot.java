package io.interlock.replica.commit;

import io.interlock.core.decider.Decider;
import io.interlock.core.decider.check.ArchiveLookup;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.ModelCache;
import io.interlock.core.state.StateSnapshot;
import io.interlock.core.state.StateWriter;
import io.interlock.core.state.log.EntryContent;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.ModelCodec;
import io.interlock.replica.archiving.RestorePoint;
import java.util.List;

/**
 * The stored form of a snapshot of the replicated log.
 *
 * @param archivedVersion the network version of the last archive entry, which a replica needs beside the state
 * @param restores every restore so far, by which an archive of a replaced history is recognized
 * @param state the encoded {@link StateSnapshot}
 */
public record ReplicaSnapshot(long archivedVersion, List<RestorePoint> restores, byte[] state) {
    static ReplicaSnapshot captureState(InterlockState state, long archivedVersion, List<RestorePoint> restores) {
        return new ReplicaSnapshot(archivedVersion, restores, BinaryCodec.encode(state.createSnapshot()));
    }

    /** Validates {@code bootstrap} and returns the snapshot from which every replica of the new cluster starts. */
    public static byte[] encodeInitialSnapshot(EntryContent.Bootstrap bootstrap, long wallTimeMs) {
        InterlockState state = new InterlockState(new ModelCache(ModelCodec::decodeModel));
        Decider decider = new Decider(new StateWriter(state), 0, ArchiveLookup.EMPTY, applied -> {});
        decider.startTerm(0, wallTimeMs, new EntryContent.NewTerm(true, 0));
        decider.decideBootstrap(bootstrap);
        return BinaryCodec.encode(captureState(state, 0, List.of()));
    }

    public InterlockState restoreState(ModelCache models) {
        InterlockState restored = InterlockState.fromSnapshot(BinaryCodec.decode(state, StateSnapshot.class), models);
        ActivationPreparer.prepareProposedModels(restored.publishVersion(), 0);
        return restored;
    }
}
