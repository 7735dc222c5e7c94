package io.interlock.deployment;

import static java.util.Objects.requireNonNull;

import io.interlock.archive.Archive;
import io.interlock.archive.BackupFile;
import io.interlock.archive.ReplicaStores;
import io.interlock.archive.StoredEntry;
import io.interlock.archive.store.RocksDbStore;
import io.interlock.core.InvalidInputException;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.codec.FileAccess;
import io.interlock.replica.archiving.ArchiveSalvager;
import io.interlock.replica.commit.ReplicaSnapshot;
import io.interlock.replication.consensus.ReplicatedLogs;
import io.interlock.replication.storage.FileStorage;
import io.interlock.replication.storage.StoredState;
import io.interlock.server.process.ClusterIdFile;
import io.interlock.server.process.ReplicaConfiguration;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts a new cluster incarnation when the majority's disks are lost. The incarnation is the wall time, because a
 * counter in the restored data would repeat when one backup is restored twice. Stations refuse an older incarnation,
 * so a wrong clock keeps them unknown instead of reviving a command.
 */
public final class ClusterRecovery {
    private ClusterRecovery() {}

    /** Creates the data directory of each of {@code replicas} from {@code backupFile}, and returns the incarnation. */
    public static long restoreBackup(Path backupFile, List<ReplicaConfiguration> replicas) {
        // The file of a replica does not name those that were added later, so each supplies its own address.
        Map<String, String> members = new TreeMap<>();
        for (ReplicaConfiguration replica : replicas) {
            if (members.put(replica.id(), requireNonNull(replica.peers().get(replica.id()))) != null) {
                throw new InvalidInputException("two configuration files are those of " + replica.id());
            }
        }
        for (ReplicaConfiguration replica : replicas) {
            if (!members.keySet().containsAll(replica.peers().keySet())) {
                throw new InvalidInputException(
                        "the peers of %s are %s, but the configuration files are those of %s; restore all replicas in one command, and delete a removed replica from peers"
                                .formatted(replica.id(), replica.peers().keySet(), members.keySet()));
            }
            if (hasContent(replica.dataDirectory())) {
                throw new InvalidInputException(
                        replica.dataDirectory()
                                + " is not empty; move its content away first, because it may hold newer decisions than the backup");
            }
        }
        long incarnation = System.currentTimeMillis();
        for (ReplicaConfiguration replica : replicas) {
            byte[] snapshot = restoreArchive(backupFile, replica.dataDirectory());
            if (replica.runsLogOnly()) {
                FileAccess.deleteRecursively(replica.dataDirectory().resolve(Archive.DIRECTORY_NAME));
            } else {
                // An audit requires both stores.
                ReplicaStores.openHistory(replica.dataDirectory(), Duration.ofDays(1), Long.MAX_VALUE)
                        .close();
            }
            ClusterIdFile.verifyOrCreate(replica);
            ReplicatedLogs.bootstrap(replica.createLogStorage(), replica.id(), incarnation, members, snapshot);
        }
        return incarnation;
    }

    /** Reports the logs of the stopped {@code replica} and the reachable ones, and throws unless it is the one to recover.
     * {@code voterDirectory} is the data directory of a stopped log-only voter, whose later entries the recovery would add. */
    public static void checkSurvivor(
            ReplicaConfiguration replica, @Nullable Path voterDirectory, Consumer<String> reporter) {
        if (replica.runsLogOnly()) {
            throw new InvalidInputException(
                    replica.id()
                            + " is a log-only voter, which has no state; recover a full replica, and pass this data directory as --voter-data");
        }
        StoredState log = ReplicatedLogs.inspectLog(replica.createLogStorage());
        ClusterIdFile.verifyOrCreate(replica);
        SurvivorSurvey survey = SurvivorSurvey.surveyReplicas(replica, log);
        survey.describeLogs().forEach(reporter);
        survey.requireLatestLog();
        checkArchive(replica, log);
        if (voterDirectory != null) {
            long byteCount = ReplicatedLogs.importEntries(
                    replica.createLogStorage(), openVoterLog(voterDirectory), /* isDryRun= */ true);
            reporter.accept(
                    byteCount == 0
                            ? "The log-only voter has no later entries."
                            : "The log-only voter adds %d MB of entries. For its next start, %s needs twice that in addition to its usual heap."
                                    .formatted(Math.ceilDiv(byteCount, 1_000_000), replica.id()));
        }
    }

    private static FileStorage openVoterLog(Path dataDirectory) {
        Path logDirectory = dataDirectory.resolve(ReplicaConfiguration.LOG_DIRECTORY_NAME);
        if (!Files.isDirectory(logDirectory)) {
            throw new InvalidInputException("--voter-data is " + dataDirectory
                    + ", expected a data directory, which contains " + ReplicaConfiguration.LOG_DIRECTORY_NAME);
        }
        return new FileStorage(logDirectory);
    }

    /** Throws unless {@code replica} holds every archive entry before its {@code log}, and so can start without a peer. */
    private static void checkArchive(ReplicaConfiguration replica, StoredState log) {
        byte[] state = log.getSnapshot().applicationState();
        if (state == null) {
            return;
        }
        ReplicaSnapshot snapshot = BinaryCodec.decode(state, ReplicaSnapshot.class);
        long intactVersion = new ArchiveSalvager(
                        ReplicaStores.listArchiveCopies(replica.dataDirectory()),
                        snapshot.restores(),
                        snapshot.archivedVersion())
                .readSuccessors(StoredEntry.ORIGIN, entries -> {});
        if (intactVersion < snapshot.archivedVersion()) {
            throw new InvalidInputException(
                    "the archive of %s is intact up to network version %d, but its log needs %d; copy the archive directory of another stopped survivor to %s, or recover that survivor, or restore a backup"
                            .formatted(
                                    replica.id(),
                                    intactVersion,
                                    snapshot.archivedVersion(),
                                    replica.dataDirectory().resolve("corrupt-archive-peer")));
        }
    }

    /** Makes the stopped {@code replica} the only member, and returns the incarnation. */
    public static long forceRecovery(
            ReplicaConfiguration replica, @Nullable Path voterDirectory, Consumer<String> reporter) {
        checkSurvivor(replica, voterDirectory, reporter);
        if (voterDirectory != null) {
            ReplicatedLogs.importEntries(
                    replica.createLogStorage(), openVoterLog(voterDirectory), /* isDryRun= */ false);
        }
        long incarnation = System.currentTimeMillis();
        ReplicatedLogs.forceRecovery(replica.createLogStorage(), incarnation);
        return incarnation;
    }

    /** A data directory may be a mount point, which cannot be moved away. */
    private static boolean hasContent(Path directory) {
        try (Stream<Path> paths = Files.exists(directory) ? Files.list(directory) : Stream.empty()) {
            return paths.anyMatch(path -> !path.endsWith("lost+found"));
        } catch (IOException e) {
            throw new InvalidInputException("cannot list " + directory + ": " + FileAccess.describeError(e), e);
        }
    }

    private static byte[] restoreArchive(Path backupFile, Path dataDirectory) {
        try (InputStream input = Files.newInputStream(backupFile);
                Archive archive = new Archive(RocksDbStore.open(dataDirectory.resolve(Archive.DIRECTORY_NAME)))) {
            return BackupFile.read(input, archive);
        } catch (IOException e) {
            throw new InvalidInputException("cannot read " + backupFile + ": " + FileAccess.describeError(e), e);
        } catch (InvalidInputException e) {
            FileAccess.deleteRecursively(dataDirectory.resolve(Archive.DIRECTORY_NAME));
            throw e;
        }
    }
}
