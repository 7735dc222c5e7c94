package io.interlock.core.kernel;

/** The untrusted storage for supports. It may lose entries, or return those of any other command or model. */
public interface SupportCache {
    /** Returns the entries that may have {@code commandIndex}. */
    ProvenFormula[] getEntries(int commandIndex);

    /** {@code entry} supersedes one with the same command and id. */
    void putEntry(ProvenFormula entry);

    /** Is called once for each authorized command whose entries follow. */
    void evictEntries();
}
