package io.interlock.dnp3.outstation;

import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.RelayControl;
import java.util.Arrays;

/** An accepted select. Only the next request may operate it, with the same objects and before {@code expiryNs}. */
public record ControlSelection(ApplicationFragment select, long expiryNs) {
    /** Returns the control status of {@code operate}. */
    public int checkOperate(ApplicationFragment operate, long nowNs) {
        if (operate.getSequence() != ((select.getSequence() + 1) & ApplicationFragment.SEQUENCE_MASK)
                || !Arrays.equals(operate.objects(), select.objects())) {
            return RelayControl.NO_SELECT;
        }
        return nowNs > expiryNs ? RelayControl.TIMEOUT : RelayControl.SUCCESS;
    }
}
