package io.interlock.archive.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** A store in a RocksDB directory. Indexes and filters share one bounded cache, so memory does not grow with data. */
public final class RocksDbStore implements KeyValueStore {
    private static final long CACHE_BYTES = 48 << 20;
    private static final long WRITE_BUFFER_BYTES = 16 << 20;
    /** Writes files back in small steps, so that a flush does not delay the fsync of the replicated log. */
    private static final long WRITEBACK_BYTES = 256 << 10;

    static {
        loadNativeLibrary();
    }

    private static final BlockBasedTableConfig TABLE_CONFIGURATION = new BlockBasedTableConfig()
            .setBlockCache(new LRUCache(CACHE_BYTES, 3))
            .setBlockSize(16 << 10)
            .setFilterPolicy(new BloomFilter(10))
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setCacheIndexAndFilterBlocks(true);

    private final Path directory;
    private final Options options = new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(TABLE_CONFIGURATION)
            .setWriteBufferSize(WRITE_BUFFER_BYTES)
            .setMaxWriteBufferNumber(4)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setBytesPerSync(WRITEBACK_BYTES)
            .setWalBytesPerSync(WRITEBACK_BYTES)
            .setMaxOpenFiles(512)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(3);
    /** A native call on a closed database would crash the process. */
    private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

    private final RocksDB database;

    private RocksDbStore(Path directory, boolean isReadOnly) {
        this.directory = directory;
        try {
            database = isReadOnly
                    ? RocksDB.openReadOnly(options.setMaxOpenFiles(-1), directory.toString())
                    : RocksDB.open(options, Files.createDirectories(directory).toString());
        } catch (RocksDBException | IOException e) {
            throw wrapError(e);
        }
    }

    public static RocksDbStore open(Path directory) {
        return new RocksDbStore(directory, false);
    }

    /** Opens the content as of this call. Another process may keep writing to {@code directory}. */
    public static RocksDbStore openReadOnly(Path directory) {
        return new RocksDbStore(directory, true);
    }

    /** RocksDB deletes its unpacked library only on a normal exit, so each crash would leave a copy behind. */
    private static void loadNativeLibrary() {
        try {
            Path temporaryDirectory = Files.createTempDirectory("interlock-rocksdb");
            NativeLibraryLoader.getInstance().loadLibrary(temporaryDirectory.toString());
            RocksDB.loadLibrary();
            try (var files = Files.newDirectoryStream(temporaryDirectory)) {
                for (Path file : files) {
                    Files.delete(file);
                }
            }
            Files.delete(temporaryDirectory);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot unpack the RocksDB library: " + e.getMessage(), e);
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        byte[][] result = new byte[1][];
        runOperation(() -> result[0] = database.get(key));
        return result[0];
    }

    @Override
    public void write(List<Row> rows) {
        runOperation(() -> {
            try (WriteBatch batch = new WriteBatch();
                    WriteOptions writeOptions = new WriteOptions()) {
                for (Row row : rows) {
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
        runOperation(() -> database.deleteRange(lowKey, highKey));
    }

    @Override
    public void sync() {
        runOperation(database::syncWal);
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

    private UncheckedIOException wrapError(Exception error) {
        return new UncheckedIOException(
                "storage failure in " + directory + ": " + error.getMessage(), new IOException(error));
    }
}
