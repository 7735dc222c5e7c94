/** The committed side of a replica: applying, verifying and snapshotting the log. */
package io.interlock.replica.commit;
