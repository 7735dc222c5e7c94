package io.interlock.archive.store;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstPartitionerFactory;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** A store in a RocksDB directory. Indexes and filters share one bounded cache, so memory does not grow with data. */
public final class RocksDbStore implements KeyValueStore {
    private static final long CACHE_BYTES = 48 << 20;
    private static final long WRITE_BUFFER_BYTES = 16 << 20;
    private static final int WRITE_BUFFER_COUNT = 4;

    /** Exceeds the data that is only in write-ahead logs, because a buffer overflows by at most one batch. */
    public static final long MAX_UNFLUSHED_BYTES = (WRITE_BUFFER_COUNT + 1) * WRITE_BUFFER_BYTES;

    /**
     * Index keys are random, so each merge of flushed files rewrites the whole base level. RocksDB's default of 256 MiB
     * suits write buffers larger than ours.
     */
    private static final long BASE_LEVEL_BYTES = 32 << 20;

    /** Writes files back in small steps, so that a flush does not delay the fsync of the replicated log. */
    private static final long WRITEBACK_BYTES = 256 << 10;

    /** Corruption that is found while running is recorded in this file, so that the next start replaces the store. */
    private static final String CORRUPTION_MARKER = "CORRUPT";

    /** Native objects that all stores share, which can be created only after the library is loaded. */
    private static final class Shared {
        private static final Cache CACHE = new LRUCache(CACHE_BYTES, 3);
        private static final Filter FILTER = new BloomFilter(10);
        private static final SstPartitionerFactory KEY_SPACE_PARTITIONER = new SstPartitionerFixedPrefixFactory(1);
    }

    private static volatile int maxOpenFiles = 512;

    private final Path directory;
    private final boolean isReadOnly;
    private final Options options = new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setMaxWriteBufferNumber(WRITE_BUFFER_COUNT)
            .setMaxBytesForLevelBase(BASE_LEVEL_BYTES)
            .setTargetFileSizeBase(BASE_LEVEL_BYTES / 2)
            // Files hold one key space each, so that those with ascending keys move down without being rewritten.
            .setSstPartitionerFactory(Shared.KEY_SPACE_PARTITIONER)
            // Each new request looks up its absent requestId.
            .setMemtablePrefixBloomSizeRatio(0.03)
            .setMemtableWholeKeyFiltering(true)
            .setBytesPerSync(WRITEBACK_BYTES)
            .setWalBytesPerSync(WRITEBACK_BYTES)
            .setMaxOpenFiles(maxOpenFiles)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(3);
    /** A native call on a closed database would crash the process. */
    private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

    private final RocksDB database;
    private volatile StoreMonitor monitor = StoreMonitor.NONE;

    /** How the rows of a store are read, which selects the layout of its new files. */
    public enum Access {
        LOOKUPS(16 << 10, CompressionType.LZ4_COMPRESSION),
        /** A block spans many rounds of probes, whose repetitions then compress. See journal/replay.md. */
        SCANS(512 << 10, CompressionType.ZSTD_COMPRESSION);

        private final int blockBytes;
        private final CompressionType compression;

        Access(int blockBytes, CompressionType compression) {
            this.blockBytes = blockBytes;
            this.compression = compression;
        }
    }

    /** Sets how many table files each store that is opened afterwards keeps open. */
    public static void limitOpenFiles(int fileCount) {
        maxOpenFiles = fileCount;
    }

    private RocksDbStore(Path directory, boolean isReadOnly, boolean isStrict, Access access) {
        options.setParanoidChecks(isStrict)
                .setCompressionType(access.compression)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(Shared.CACHE)
                        .setBlockSize(access.blockBytes)
                        .setFilterPolicy(Shared.FILTER)
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setPartitionFilters(true)
                        .setCacheIndexAndFilterBlocks(true));
        this.directory = directory;
        this.isReadOnly = isReadOnly;
        try {
            database = isReadOnly
                    ? RocksDB.openReadOnly(options.setMaxOpenFiles(-1), directory.toString())
                    : RocksDB.open(options, Files.createDirectories(directory).toString());
        } catch (RocksDBException | IOException e) {
            throw wrapError(e);
        }
    }

    public static RocksDbStore open(Path directory) {
        return open(directory, Access.LOOKUPS);
    }

    public static RocksDbStore open(Path directory, Access access) {
        if (Files.exists(directory.resolve(CORRUPTION_MARKER))) {
            throw new CorruptStoreException("an earlier run found corrupt data; see the file " + CORRUPTION_MARKER);
        }
        RocksDbLibrary.loadLibrary(directory);
        return new RocksDbStore(directory, false, true, access);
    }

    /** Returns the size of the write-ahead logs of the closed store in {@code directory}, which hold its unflushed rows. */
    public static long measureUnflushedBytes(Path directory) {
        File[] logFiles = directory.toFile().listFiles((parent, name) -> name.endsWith(".log"));
        return logFiles == null
                ? 0
                : Arrays.stream(logFiles).mapToLong(File::length).sum();
    }

    /** Opens the content as of this call. Another process may keep writing to {@code directory}. */
    public static RocksDbStore openReadOnly(Path directory) {
        RocksDbLibrary.loadLibrary(directory);
        return new RocksDbStore(directory, true, true, Access.LOOKUPS);
    }

    /** As {@link #openReadOnly}, but a missing or corrupt table file fails only the reads that need it. */
    public static RocksDbStore openForSalvage(Path directory) {
        RocksDbLibrary.loadLibrary(directory);
        return new RocksDbStore(directory, true, false, Access.LOOKUPS);
    }

    public void setMonitor(StoreMonitor newMonitor) {
        monitor = newMonitor;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        byte[][] result = new byte[1][];
        runOperation(() -> result[0] = database.get(key));
        return result[0];
    }

    @Override
    public void write(List<Row> rows) {
        // The memtable searches from its last insertion. The sort is stable, so the last value of a key still wins.
        List<Row> sortedRows = new ArrayList<>(rows);
        sortedRows.sort((first, second) -> Arrays.compareUnsigned(first.key(), second.key()));
        runWrite(() -> {
            try (WriteBatch batch = new WriteBatch();
                    WriteOptions writeOptions = new WriteOptions()) {
                for (Row row : sortedRows) {
                    batch.put(row.key(), row.value());
                }
                database.write(writeOptions, batch);
            }
        });
    }

    @Override
    public void scan(byte[] lowKey, byte[] highKey, Order order, Predicate<Row> visitor) {
        runOperation(() -> {
            try (Slice lowerBound = new Slice(lowKey);
                    Slice upperBound = new Slice(highKey);
                    ReadOptions readOptions = new ReadOptions()
                            .setIterateLowerBound(lowerBound)
                            .setIterateUpperBound(upperBound)
                            .setFillCache(false);
                    RocksIterator iterator = database.newIterator(readOptions)) {
                Runnable seek = order == Order.ASCENDING ? iterator::seekToFirst : iterator::seekToLast;
                Runnable advance = order == Order.ASCENDING ? iterator::next : iterator::prev;
                seek.run();
                while (iterator.isValid() && visitor.test(new Row(iterator.key(), iterator.value()))) {
                    advance.run();
                }
                iterator.status();
            }
        });
    }

    @Override
    public void deleteRange(byte[] lowKey, byte[] highKey) {
        runWrite(() -> database.deleteRange(lowKey, highKey));
    }

    /** A range deletion alone frees no file before a compaction reaches it. */
    @Override
    public void purgeRange(byte[] lowKey, byte[] highKey) {
        KeyValueStore.super.purgeRange(lowKey, highKey);
        runWrite(
                () -> database.deleteFilesInRanges(database.getDefaultColumnFamily(), List.of(lowKey, highKey), false));
    }

    @Override
    public long estimateBytes(byte[] lowKey, byte[] highKey) {
        long[] result = new long[1];
        runOperation(() -> {
            try (Slice low = new Slice(lowKey);
                    Slice high = new Slice(highKey)) {
                result[0] = database.getApproximateSizes(
                                List.of(new Range(low, high)),
                                SizeApproximationFlag.INCLUDE_FILES,
                                SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
            }
        });
        return result[0];
    }

    /** Returns the paths of the table files, and checks that each exists with its recorded size. */
    public List<String> listTableFiles() {
        List<String> paths = new ArrayList<>();
        runWithoutFileDeletions(() -> {
            for (LiveFileMetaData metadata : database.getLiveFilesMetaData()) {
                File file = new File(metadata.path(), metadata.fileName());
                if (file.length() != metadata.size()) {
                    throw markCorrupt(new CorruptStoreException(
                            "%s has %d bytes, expected %d".formatted(file, file.length(), metadata.size())));
                }
                paths.add(file.getPath());
            }
        });
        return paths;
    }

    /** Verifies all checksums of a table file and returns its size, which is 0 if a compaction has deleted it. */
    public long verifyTableFile(String path) {
        long[] sizeBytes = {0};
        runWithoutFileDeletions(() -> {
            sizeBytes[0] = new File(path).length();
            if (sizeBytes[0] > 0) {
                try (Options readerOptions = new Options();
                        SstFileReader reader = new SstFileReader(readerOptions)) {
                    reader.open(path);
                    reader.verifyChecksum();
                }
            }
        });
        return sizeBytes[0];
    }

    /** Makes the next {@link #open} fail, notifies the monitor, and returns {@code corruption}. */
    public CorruptStoreException markCorrupt(CorruptStoreException corruption) {
        if (!isReadOnly) {
            try {
                Files.writeString(directory.resolve(CORRUPTION_MARKER), corruption.getMessage());
            } catch (IOException e) {
                corruption.addSuppressed(e);
            }
        }
        monitor.onCorruption(corruption);
        return corruption;
    }

    public boolean isClosed() {
        return database.isClosed();
    }

    @Override
    public void sync() {
        runWrite(database::syncWal);
    }

    @Override
    public void close() {
        closeLock.writeLock().lock();
        try {
            database.close();
            options.close();
        } finally {
            closeLock.writeLock().unlock();
        }
    }

    private interface Operation {
        void run() throws RocksDBException;
    }

    private void runWrite(Operation operation) {
        monitor.runWrite(directory, () -> runOperation(operation));
    }

    private void runOperation(Operation operation) {
        closeLock.readLock().lock();
        try {
            if (database.isClosed()) {
                throw new RocksDBException("the store is closed");
            }
            operation.run();
        } catch (RocksDBException e) {
            throw wrapError(e);
        } finally {
            closeLock.readLock().unlock();
        }
    }

    private void runWithoutFileDeletions(Operation operation) {
        runOperation(() -> {
            database.disableFileDeletions();
            try {
                operation.run();
            } finally {
                database.enableFileDeletions();
            }
        });
    }

    private UncheckedIOException wrapError(Exception error) {
        String message = "storage failure in " + directory + ": " + error.getMessage();
        return isCorruption(error)
                ? markCorrupt(new CorruptStoreException(message))
                : new UncheckedIOException(message, new IOException(error));
    }

    /** The Java binding has no status code for a missing file. */
    private static boolean isCorruption(Exception error) {
        return error instanceof RocksDBException failure
                && failure.getStatus() != null
                && (failure.getStatus().getCode() == Status.Code.Corruption
                        || String.valueOf(failure.getMessage()).contains("No such file or directory"));
    }
}
