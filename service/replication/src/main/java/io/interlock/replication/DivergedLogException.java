package io.interlock.replication;

/** This replica and another one have committed different entries. Its data must not rejoin the cluster. */
public final class DivergedLogException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public DivergedLogException(String peerId) {
        super("this replica has led as the only voter, but replica " + peerId
                + " has a different history, so this disk was rolled back; move the data directory away, keep it"
                + " for the decisions that only it holds, and start the replica again");
    }
}
