package io.interlock.gateway.dnp3proxy;

import io.interlock.dnp3.application.ObjectBlock;
import io.interlock.dnp3.outstation.ControlObjects;
import io.interlock.dnp3.outstation.OutstationAssociation;
import io.interlock.dnp3.outstation.ResponsePart;
import io.interlock.gateway.relay.RelayFrame;
import java.util.Arrays;
import java.util.List;

/** A control of the SCADA for one switch, and the response that it awaits. */
record ControlRequest(OutstationAssociation.Response response, List<ObjectBlock> blocks) implements RelayFrame {
    int getFunction() {
        return response.getRequest().function();
    }

    /** Has no effect once the request is answered, or the SCADA has sent another. */
    void sendStatus(int status) {
        sendResponse(ResponsePart.ofObjects(ControlObjects.encodeResponse(blocks, (variation, object) -> status)));
    }

    void sendResponse(ResponsePart part) {
        response.send(part);
    }

    /** Returns the function code and the objects, by which an auditor finds the command in the SCADA's own log. */
    @Override
    public byte[] getBytes() {
        byte[] fragment = response.getRequest().encodeFragment();
        return Arrays.copyOfRange(fragment, 1, fragment.length);
    }

    @Override
    public int countObjects() {
        return 1;
    }
}
