package io.interlock.faultharness.recording;

/**
 * One request of the simulated SCADA to a proxy.
 *
 * @param asdu the request in hexadecimal, with which the {@code requestId} of its decision ends
 * @param step SELECT, EXECUTE or DESELECT
 * @param confirmation POSITIVE, NEGATIVE, INCONCLUSIVE or DISCONNECTED, as of {@code receiveNs}
 */
public record ScadaCommand(String asdu, String step, long sendNs, long receiveNs, String confirmation)
        implements RecordedObservation {
    public static final String USER = "scada";

    public String formatRequestKey() {
        return USER + "/" + asdu;
    }

    public boolean hasPositiveConfirmation() {
        return confirmation.equals("POSITIVE");
    }

    public boolean hasNegativeConfirmation() {
        return confirmation.equals("NEGATIVE");
    }
}
