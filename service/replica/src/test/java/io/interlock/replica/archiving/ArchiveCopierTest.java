package io.interlock.replica.archiving;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.archive.Archive;
import io.interlock.archive.ArchiveEntry;
import io.interlock.archive.store.MemoryStore;
import io.interlock.core.state.log.EntryContent;
import io.interlock.replica.peer.PeerMessage;
import io.interlock.replica.peer.PeerMessage.ArchiveRequest;
import io.interlock.replica.peer.PeerMessage.ArchiveResponse;
import io.interlock.transport.simulation.SimulatedProcess;
import io.interlock.transport.simulation.SimulatedWorld;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ArchiveCopierTest {
    private static final long CHUNK_TRANSFER_NS = SECONDS.toNanos(2);
    private static final int CHUNK_COUNT = 10;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final SimulatedProcess process = world.startProcess("host");
    private final Archive sourceArchive = new Archive(new MemoryStore());
    private final Archive targetArchive = new Archive(new MemoryStore());
    private final ArchiveCopier source =
            new ArchiveCopier(process, process, sourceArchive, this::sendResponse, List::of, () -> 0);
    private final ArchiveCopier target = new ArchiveCopier(
            process,
            process,
            targetArchive,
            (replicaId, message) -> source.handleRequest("target", (ArchiveRequest) message),
            () -> List.of("source"),
            () -> this.receivedPartCount);
    private long linkBusyUntilNs;
    private long chunkTransferNs = CHUNK_TRANSFER_NS;
    private boolean isLinkDown;
    /** The parts of each response that the link reports before the whole. */
    private int partCount;

    private long receivedPartCount;
    private int responseCount;

    @BeforeEach
    void fillSourceArchive() {
        EntryContent.Restore padding = new EntryContent.Restore(1, "x".repeat(1 << 20));
        sourceArchive.append(LongStream.rangeClosed(1, CHUNK_COUNT + 1)
                .mapToObj(version ->
                        new ArchiveEntry(version, 0, null, List.of(), version < CHUNK_COUNT ? padding : null))
                .toList());
    }

    @Test
    void doesNotTakeAnOutageForASlowLink() {
        chunkTransferNs = 1_000_000;
        isLinkDown = true;
        CompletableFuture<Void> copy = target.copyArchive(CHUNK_COUNT, List.of());
        world.runFor(SECONDS.toNanos(10));
        isLinkDown = false;
        assertThat(world.runUntil(() -> linkBusyUntilNs != 0, SECONDS.toNanos(1)))
                .isTrue();
        isLinkDown = true;
        world.runFor(SECONDS.toNanos(1));
        isLinkDown = false;

        assertThat(world.runUntil(copy::isDone, SECONDS.toNanos(1))).isTrue();
    }

    @Test
    void copiesExactlyTheRequestedEntriesOverALinkThatIsSlowerThanTheTimeout() {
        CompletableFuture<Void> copy = target.copyArchive(CHUNK_COUNT, List.of());

        assertThat(world.runUntil(copy::isDone, 2 * CHUNK_COUNT * CHUNK_TRANSFER_NS))
                .isTrue();
        assertThat(targetArchive.getLastVersion()).isEqualTo(CHUNK_COUNT);
    }

    /** 1 MiB takes 4 s at 2 Mbit/s. */
    @Test
    void sendsEachChunkOnceOverASlowLink() {
        chunkTransferNs = SECONDS.toNanos(4);
        partCount = 15;
        CompletableFuture<Void> copy = target.copyArchive(CHUNK_COUNT, List.of());

        assertThat(world.runUntil(copy::isDone, SECONDS.toNanos(600))).isTrue();
        assertThat(responseCount).isEqualTo(CHUNK_COUNT);
    }

    private void sendResponse(String unusedReplicaId, PeerMessage message) {
        if (isLinkDown) {
            return;
        }
        responseCount++;
        for (int part = 1; part <= partCount; part++) {
            long delayNs = Math.max(0, linkBusyUntilNs - world.getTimeNs()) + chunkTransferNs * part / (partCount + 1);
            process.schedule(delayNs, () -> receivedPartCount++);
        }
        linkBusyUntilNs = Math.max(linkBusyUntilNs, world.getTimeNs()) + chunkTransferNs;
        process.schedule(linkBusyUntilNs - world.getTimeNs(), () -> target.handleResponse((ArchiveResponse) message));
    }
}
