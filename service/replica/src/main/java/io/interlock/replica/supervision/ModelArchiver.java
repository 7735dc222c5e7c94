package io.interlock.replica.supervision;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.interlock.archive.ModelStore;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.replica.commit.ModelUploader;
import io.interlock.replica.commit.ReplicaContext;
import io.interlock.replica.sequencer.Sequencer;
import io.interlock.transport.Cancellable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets the leader move a large inline model, as a bootstrap or release 4.0.0 leaves it, from the snapshots to the archive. */
public final class ModelArchiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(ModelArchiver.class);
    private static final long CHECK_INTERVAL_NS = SECONDS.toNanos(1);

    private final ReplicaContext context;
    private final Sequencer sequencer;

    private boolean isUploading;
    private boolean isStopped;

    private ModelArchiver(ReplicaContext context, Sequencer sequencer) {
        this.context = context;
        this.sequencer = sequencer;
    }

    /** Cancel the result on the state thread when the term of {@code sequencer} ends. */
    public static Cancellable start(ReplicaContext context, Sequencer sequencer) {
        ModelArchiver archiver = new ModelArchiver(context, sequencer);
        Cancellable checks = context.getLoop().schedulePeriodically(CHECK_INTERVAL_NS, archiver::checkModel);
        return () -> {
            archiver.isStopped = true;
            checks.cancel();
        };
    }

    private void checkModel() {
        InterlockState state = sequencer.getSpeculativeState();
        EncodedModel model = state.getEncodedModel();
        if (!isUploading && ModelStore.needsChunks(model, state.getFormatLevel())) {
            isUploading = true;
            // Until this term's first entries are applied, the archive may have chunks that a restore removes.
            sequencer.runAfterCommit(() -> context.committed().execute(() -> archiveModel(model)));
        }
    }

    private void archiveModel(EncodedModel model) {
        var unused = ModelUploader.uploadModel(context, model, this::logEntry)
                .thenCompose(reference -> logEntry(new EntryContent.ModelArchived(reference)))
                .whenCompleteAsync(
                        (ignored, error) -> {
                            isUploading = false;
                            if (error != null) {
                                LOGGER.error("Cannot move model {} to the archive", model.hash(), error);
                            }
                        },
                        context.getLoop());
    }

    /** The result completes at the commit, and never if the term ends first. */
    private CompletableFuture<Void> logEntry(EntryContent content) {
        CompletableFuture<Void> commit = new CompletableFuture<>();
        context.getLoop().execute(() -> {
            if (!isStopped) {
                sequencer.submitReport(content);
                sequencer.runAfterCommit(() -> commit.complete(null));
            }
        });
        return commit;
    }
}
