package io.interlock.faultharness.recording;

/**
 * One request of the simulated SCADA to a proxy.
 *
 * @param asdu the request in hexadecimal, with which the {@code requestId} of its decision ends
 * @param step SELECT, EXECUTE or DESELECT
 * @param issueNs when the operator gave the command, which a DNP3 master sends only after the responses to its earlier requests
 * @param confirmation POSITIVE, NEGATIVE or DISCONNECTED, as of {@code receiveNs}
 */
public record ScadaCommand(String asdu, String step, long issueNs, long sendNs, long receiveNs, String confirmation)
        implements RecordedObservation {
    public static final String USER = "scada";

    public ScadaCommand(String asdu, String step, long sendNs, long receiveNs, String confirmation) {
        this(asdu, step, sendNs, sendNs, receiveNs, confirmation);
    }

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
