package io.interlock.gateway.dnp3;

import io.interlock.dnp3.application.ApplicationFragment;
import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.master.MasterRequest;
import io.interlock.gateway.driver.ControlledConnection;
import java.util.List;

/** An open connection to a {@link Dnp3Outstation}, as its SCADA proxy uses it on its event loop. */
public interface Dnp3Channel extends ControlledConnection {
    /** Receives the response to a relayed request. It gets no call once the connection has closed. */
    interface ResponseListener {
        /** Follows {@link Dnp3Observer#onFragment}. */
        void onResponseFragment(ApplicationFragment fragment, List<ObjectBlock> blocks);

        /** The request was not sent, or the rest of its response will not be passed on. */
        void onFailure();
    }

    /**
     * Sends {@code request} between two polls, and not after {@code deadlineMs} on {@link #getStationClockMs}. After a select, polls wait
     * for the next relayed request as long as the readings stay fresh.
     */
    void relayRequest(int outstationAddress, MasterRequest request, long deadlineMs, ResponseListener listener);
}
