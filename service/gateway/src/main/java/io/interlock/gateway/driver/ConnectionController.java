package io.interlock.gateway.driver;

/** Decides when the successive connections to one outstation are dialed and started. The methods run on their event loop. */
public interface ConnectionController<C extends ControlledConnection> {
    /** Returns false while a new connection would evict that of another gateway. The dialer then asks again. */
    boolean tryStartDialing();

    /** Until {@link ControlledConnection#startTransfer}, the connection carries only test frames. */
    void onConnect(C connection);

    /** The outstation has confirmed the start. */
    void onStart();

    /** Application data has arrived on the started connection. */
    void onData();

    void onClose(boolean isClosedByStation);
}
