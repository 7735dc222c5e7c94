package io.interlock.gateway.uplink;

import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.gateway.ReplicaToGateway.DeliverCommand;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Passes each dispatched command, and each restore that may have lost some, to the observer of a station, also if this gateway has no link to that station. */
public final class CommandObservers implements LeaderChannel.Listener {
    private final Map<String, Consumer<ReplicaToGateway>> observersByStation = new ConcurrentHashMap<>();

    /** {@code observer} runs on the uplink's event loop. */
    public void setObserver(String station, Consumer<ReplicaToGateway> observer) {
        observersByStation.put(station, observer);
    }

    @Override
    public void onNewLeader() {}

    @Override
    public void onMessage(ReplicaToGateway message) {
        if (message instanceof DeliverCommand delivery) {
            Consumer<ReplicaToGateway> observer =
                    observersByStation.get(delivery.command().station());
            if (observer != null) {
                observer.accept(delivery);
            }
        } else if (message instanceof ReplicaToGateway.LastRestore) {
            observersByStation.values().forEach(observer -> observer.accept(message));
        }
    }
}
