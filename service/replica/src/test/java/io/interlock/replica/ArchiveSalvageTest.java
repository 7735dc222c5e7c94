package io.interlock.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.archive.Archive;
import io.interlock.archive.ArchiveEntry;
import io.interlock.archive.ReplicaStores;
import io.interlock.archive.StoredEntry;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Submission;
import io.interlock.core.model.Action;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.core.state.log.EntryContent;
import io.interlock.replica.archiving.ArchiveSalvager;
import io.interlock.replica.archiving.RestorePoint;
import io.interlock.replica.simulation.SimulatedReplica;
import io.interlock.replica.simulation.SimulatedReplicaGroup;
import io.interlock.transport.simulation.SimulatedWorld;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulated replicas with RocksDB archives, which rebuild them from the intact parts of corrupt ones. */
class ArchiveSalvageTest {
    private static final int DECISION_COUNT = 400;

    @TempDir
    Path directory;

    /** The first entries of the archive of a large model are the chunks that its snapshot refers to. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresEveryEntryWhenADifferentBlockIsCorruptOnEachReplica(boolean isModelLarge) throws IOException {
        SimulatedWorld world = new SimulatedWorld(1);
        SimulatedReplicaGroup group = new SimulatedReplicaGroup(
                world,
                3,
                (isModelLarge ? LargeModelTest.createLargeNetwork(1) : new TestNetworkBuilder())
                        .addBreaker("A.Q0", "A.1", "A.2", Position.OPEN)
                        .buildDefinition(),
                RuleModes.DEFAULTS);
        group.waitUntil("readiness", group::areAllReady);
        world.runFor(isModelLarge ? 2_000_000_000 : 100_000_000);
        for (int index = 0; index < DECISION_COUNT; index++) {
            group.awaitResult(group.getLeader()
                    .getService()
                    .submitRequest(new Submission(
                            "alice",
                            new Request.Command("request" + index, "A.Q0", Action.CLOSE, false, null, false))));
        }
        world.runFor(1_000_000_000);
        Archive original = group.getLeader().getArchive();
        StoredEntry lastEntry = original.getLastEntry();
        group.getReplicas().forEach(SimulatedReplica::cutPower);
        List<Long> intactVersions = new ArrayList<>();

        for (SimulatedReplica replica : group.getReplicas()) {
            Path dataDirectory = directory.resolve(replica.getId());
            writeArchive(dataDirectory, archive -> archive.appendEncoded(original.readEncoded(0, Integer.MAX_VALUE)));
            intactVersions.add(corruptEntryBlock(
                    dataDirectory,
                    intactVersions.isEmpty() ? 0 : intactVersions.getLast(),
                    lastEntry.networkVersion()));
            replica.setArchiveOpener(
                    () -> ReplicaStores.openArchive(dataDirectory).archive());
            replica.start();
            assertThat(dataDirectory).isDirectoryContaining("glob:**/corrupt-archive-*");
        }

        group.waitUntil("readiness", group::areAllReady);
        world.runFor(100_000_000);
        for (SimulatedReplica replica : group.getReplicas()) {
            try (Archive archive = replica.getArchive()) {
                assertThat(archive.findEntry(lastEntry.networkVersion()).hash()).isEqualTo(lastEntry.hash());
            }
        }
    }

    @Test
    void salvagesNoEntryThatAForcedRecoveryReplaced() {
        writeArchive(
                directory,
                archive -> LongStream.rangeClosed(1, 9)
                        .forEach(version ->
                                archive.append(List.of(new ArchiveEntry(version, 0, null, List.of(), null)))));
        RestorePoint restore = new RestorePoint(5, 6, new EntryContent.Restore(2, ""));

        assertThat(findIntactVersion(directory, List.of(), 9)).isEqualTo(9);
        assertThat(findIntactVersion(directory, List.of(restore), 9)).isEqualTo(4);
    }

    /** The second opening moves the rows to a table file. */
    private static void writeArchive(Path dataDirectory, Consumer<Archive> writer) {
        try (Archive archive = ReplicaStores.openArchive(dataDirectory).archive()) {
            writer.accept(archive);
        }
        ReplicaStores.openArchive(dataDirectory).archive().close();
    }

    /** Inverts a bit so that the intact prefix ends between the two versions, and returns where it ends. */
    private static long corruptEntryBlock(Path dataDirectory, long afterVersion, long lastVersion) throws IOException {
        Path file;
        try (var files = Files.newDirectoryStream(dataDirectory.resolve(Archive.DIRECTORY_NAME), "*.sst")) {
            file = files.iterator().next();
        }
        byte[] content = Files.readAllBytes(file);
        for (int offset = 0; offset < content.length; offset += 2_000) {
            content[offset] ^= 1;
            Files.write(file, content);
            long intactVersion = findIntactVersion(dataDirectory, List.of(), lastVersion);
            if (intactVersion > afterVersion && intactVersion < lastVersion) {
                return intactVersion;
            }
            content[offset] ^= 1;
        }
        throw new AssertionError(file + " has no block of entries after version " + afterVersion);
    }

    private static long findIntactVersion(Path dataDirectory, List<RestorePoint> restores, long lastVersion) {
        return new ArchiveSalvager(ReplicaStores.listArchiveCopies(dataDirectory), restores, lastVersion)
                .readSuccessors(StoredEntry.ORIGIN, entries -> {});
    }
}
