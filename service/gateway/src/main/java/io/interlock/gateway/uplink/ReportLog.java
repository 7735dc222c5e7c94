package io.interlock.gateway.uplink;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.StationReport;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.replication.storage.Frames;
import io.interlock.replication.storage.Storage;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the uncommitted reports of the station links while no leader commits them, so that the next process can send them. A station
 * numbers its events, so a repeated report changes nothing, and a lost one leaves a gap. It only completes the history.
 */
public final class ReportLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReportLog.class);
    private static final String PREFIX = "reports-";

    /** Bounds the disk, the tasks that wait for it, and what a restarted gateway sends ahead of its readings. */
    private static final int MAX_ITEMS = 200_000;

    private static final int MAX_FILES = 2_048;

    private final Storage storage;
    private final Executor executor;
    private final List<SavedReports> recovered = new ArrayList<>();
    private int fileCount;
    private int itemCount;

    /** {@code catalogId} is that by which the voltages are classified. */
    record SavedReports(String catalogId, List<StationReport> reports) {}

    /** Reads what earlier processes have left. {@code executor} runs one task at a time, which may block. */
    public ReportLog(Storage storage, Executor executor) {
        this.storage = storage;
        this.executor = executor;
        try {
            for (String name : storage.listFiles(PREFIX)) {
                fileCount++;
                byte[] file = storage.readFile(name);
                if (Frames.findBodyLength(file, 0, 0) < 0) {
                    LOGGER.error("File {} in {} is damaged; its events are lost", name, storage);
                } else {
                    recovered.add(BinaryCodec.decode(
                            Arrays.copyOfRange(file, Frames.HEADER_BYTES, file.length), SavedReports.class));
                    itemCount += BatchWindow.countItems(recovered.getLast().reports());
                }
            }
        } catch (NoSuchFileException exception) {
            LOGGER.debug("{} has no saved reports", storage);
        } catch (IOException | InvalidInputException exception) {
            LOGGER.error("Cannot read the saved reports in {}: {}", storage, exception.toString());
        }
    }

    boolean isEmpty() {
        return fileCount == 0;
    }

    /** Returns, on the first call, the recovered batches of {@code catalogId}. */
    List<List<StationReport>> drainRecoveredBatches(String catalogId) {
        List<List<StationReport>> batches = recovered.stream()
                .filter(saved -> saved.catalogId().equals(catalogId))
                .map(SavedReports::reports)
                .toList();
        recovered.clear();
        return batches;
    }

    void saveReports(String catalogId, List<StationReport> reports) {
        if (itemCount >= MAX_ITEMS || fileCount >= MAX_FILES) {
            return;
        }
        itemCount += BatchWindow.countItems(reports);
        String name = PREFIX + String.format(Locale.ROOT, "%04d", fileCount++);
        executor.execute(() -> {
            try {
                createDirectory();
                byte[] body = BinaryCodec.encode(new SavedReports(catalogId, reports));
                storage.replaceFile("temporary-reports", name, Frames.encodeFrame(body, 0, 0));
            } catch (IOException exception) {
                LOGGER.error(
                        "Cannot save the uncommitted changes in dataDirectory {}: {}", storage, exception.toString());
            }
        });
    }

    /** Call it once all saved reports are committed. */
    void deleteFiles() {
        fileCount = 0;
        itemCount = 0;
        executor.execute(() -> {
            try {
                for (String name : storage.listFiles(PREFIX)) {
                    storage.deleteFile(name);
                }
            } catch (IOException exception) {
                LOGGER.warn("Cannot delete the committed reports in {}: {}", storage, exception.toString());
            }
        });
    }

    /** The write-ahead log holds the lock of a directory that exists, and closing a second descriptor would release it. */
    private void createDirectory() throws IOException {
        try {
            storage.listFiles();
        } catch (NoSuchFileException exception) {
            storage.acquireLock().close();
        }
    }
}
