package io.interlock.dnp3.outstation;

import io.interlock.dnp3.application.InternalIndication;
import org.jspecify.annotations.Nullable;

/**
 * The content of one fragment of a response.
 *
 * @param indications the masks that this fragment has in addition to the outstation's current ones
 * @param confirmationListener not null if the master must confirm this fragment
 */
public record ResponsePart(
        byte[] objects, int indications, @Nullable Runnable confirmationListener) {
    public static final ResponsePart EMPTY = ofObjects(new byte[0]);

    public static ResponsePart ofObjects(byte[] objects) {
        return new ResponsePart(objects, 0, null);
    }

    public ResponsePart withIndications(int addedIndications) {
        return new ResponsePart(objects, indications | addedIndications, confirmationListener);
    }

    public static ResponsePart ofError(InternalIndication error) {
        return new ResponsePart(new byte[0], error.getMask(), null);
    }
}
