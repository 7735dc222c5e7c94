package io.interlock.replication.storage;

import java.io.IOException;
import java.util.List;

/** A flat directory of files, real or simulated. Different threads may use different files at the same time. */
public interface Storage {
    /** Returns the names of all files, sorted. */
    List<String> listFiles() throws IOException;
}
