package io.interlock.replication.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** A flat directory of files, real or simulated. Different threads may use different files at the same time. */
public interface Storage {
    /** Creates the directory if needed, and excludes other processes until the result is closed. */
    Closeable acquireLock() throws IOException;

    /** Returns the names of all files, sorted. */
    List<String> listFiles() throws IOException;

    /** Returns the names that start with {@code prefix}, sorted. */
    default List<String> listFiles(String prefix) throws IOException {
        return listFiles().stream().filter(name -> name.startsWith(prefix)).toList();
    }

    byte[] readFile(String name) throws IOException;

    /** Opens {@code name} for writing, and creates it if needed. A new name is durable only after a rename. */
    WritableFile openFile(String name) throws IOException;

    /** Renames atomically and durably, replacing {@code targetName}. An open file stays usable. */
    void renameFile(String sourceName, String targetName) throws IOException;

    /** Makes {@code content} the durable content of {@code name} atomically, through the file {@code temporaryName}. */
    default void replaceFile(String temporaryName, String name, byte[] content) throws IOException {
        deleteFile(temporaryName);
        try (WritableFile file = openFile(temporaryName)) {
            file.writeInSyncedChunks(content);
        }
        renameFile(temporaryName, name);
    }

    /** Deletes {@code name} if it exists. A power loss may undo this. */
    void deleteFile(String name) throws IOException;

    /** Returns the size to which log segments are preallocated. */
    int getSegmentBytes();
}
