package io.interlock.gateway.owner;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.telemetry.StreamBatch;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.replication.storage.DirectoryInUseException;
import io.interlock.replication.storage.Frames;
import io.interlock.replication.storage.Storage;
import io.interlock.replication.storage.WritableFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files in which a gateway keeps its records until they are committed. After {@link #recoverBatches}, one thread uses it. */
final class WriteAheadLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);
    private static final String PREFIX = "records-";
    private static final String TEMPORARY_NAME = "temporary";

    private final Storage storage;
    private final List<String> recoveredNames = new ArrayList<>();
    private final Deque<FullFile> fullFiles = new ArrayDeque<>();
    private long fileNumber;
    private @Nullable WritableFile file;
    private long offset;
    private long endIndex;
    private @Nullable Closeable lock;

    /** Without the names of the existing files, a new one could replace them. */
    private @Nullable IOException recoveryFailure;

    private record FullFile(String name, long endIndex) {}

    WriteAheadLog(Storage storage) {
        this.storage = storage;
    }

    /**
     * Locks the directory, and returns what earlier processes have left, oldest first. The indexes of the batches show what a damaged
     * frame has lost. If the directory is unusable, it returns nothing, and every append fails.
     */
    List<StreamBatch> recoverBatches() {
        try {
            lock = storage.acquireLock();
            return readBatches();
        } catch (DirectoryInUseException exception) {
            throw new InvalidInputException("dataDirectory: " + exception.getMessage(), exception);
        } catch (IOException exception) {
            recoveryFailure = new IOException(
                    "cannot open " + storage + ", so restart the gateway after the repair: " + exception, exception);
            recoveredNames.clear();
            return List.of();
        }
    }

    private List<StreamBatch> readBatches() throws IOException {
        List<StreamBatch> batches = new ArrayList<>();
        for (String name : storage.listFiles(PREFIX)) {
            if (!name.matches(PREFIX + "[0-9]{16}")) {
                continue;
            }
            fileNumber = Long.parseLong(name.substring(PREFIX.length()));
            recoveredNames.add(name);
            byte[] bytes = storage.readFile(name);
            int expectedOffset = 0;
            for (int position = 0; position < bytes.length; position = Math.max(position + 1, expectedOffset)) {
                int length = Frames.findBodyLength(bytes, position, fileNumber);
                if (length >= 0) {
                    if (position != expectedOffset) {
                        LOGGER.error(
                                "File {} in {} is damaged from offset {} to {}; its events there are lost",
                                name,
                                storage,
                                expectedOffset,
                                position);
                    }
                    expectedOffset = position + Frames.HEADER_BYTES + length;
                    batches.add(BinaryCodec.decode(
                            Arrays.copyOfRange(bytes, position + Frames.HEADER_BYTES, expectedOffset),
                            StreamBatch.class));
                }
            }
        }
        return joinBatches(batches);
    }

    /** Each sync has its own frame, and each batch costs a round trip to the leader. */
    private static List<StreamBatch> joinBatches(List<StreamBatch> batches) {
        List<StreamBatch> joined = new ArrayList<>();
        for (StreamBatch batch : batches) {
            StreamBatch last = joined.isEmpty() ? null : joined.getLast();
            if (last == null
                    || last.runId() != batch.runId()
                    || last.computeEndIndex() != batch.firstIndex()
                    || last.records().size() + batch.records().size() > StreamUploader.MAX_BATCH_RECORDS) {
                joined.add(new StreamBatch(batch.runId(), batch.firstIndex(), new ArrayList<>()));
            }
            joined.getLast().records().addAll(batch.records());
        }
        return joined;
    }

    /** Makes {@code batch} durable. After a failure, the next call starts a new file. */
    void appendBatch(StreamBatch batch) throws IOException {
        if (recoveryFailure != null) {
            throw recoveryFailure;
        }
        endIndex = batch.computeEndIndex();
        try {
            WritableFile target = file == null ? createFile() : file;
            byte[] frame = Frames.encodeFrame(BinaryCodec.encode(batch), offset, fileNumber);
            target.write(offset, ByteBuffer.wrap(frame));
            target.sync();
            offset += frame.length;
        } catch (IOException exception) {
            closeFile();
            throw exception;
        }
        if (offset >= storage.getSegmentBytes()) {
            closeFile();
        }
    }

    void deleteCommittedFiles(long committedCount) throws IOException {
        while (!fullFiles.isEmpty() && fullFiles.getFirst().endIndex() <= committedCount) {
            storage.deleteFile(fullFiles.removeFirst().name());
        }
    }

    void deleteRecoveredFiles() throws IOException {
        while (!recoveredNames.isEmpty()) {
            storage.deleteFile(recoveredNames.removeFirst());
        }
    }

    void close() throws IOException {
        recoveryFailure = new IOException("the write-ahead log is closed");
        try (Closeable unused = lock) {
            closeFile();
        }
    }

    private WritableFile createFile() throws IOException {
        storage.deleteFile(TEMPORARY_NAME);
        fileNumber++;
        offset = 0;
        WritableFile created = storage.openFile(TEMPORARY_NAME);
        file = created;
        storage.renameFile(TEMPORARY_NAME, formatName());
        return created;
    }

    private void closeFile() throws IOException {
        WritableFile closed = file;
        file = null;
        if (closed != null) {
            fullFiles.add(new FullFile(formatName(), endIndex));
            closed.close();
        }
    }

    private String formatName() {
        return PREFIX + String.format(Locale.ROOT, "%016d", fileNumber);
    }
}
