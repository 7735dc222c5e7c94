package io.interlock.gateway.driver;

import static java.util.Objects.requireNonNull;

import io.interlock.transport.DialOptions;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The stations at one socket address, which share a connection. */
public interface DialedOutstation {
    int MIN_RETRANSMISSION_MS = 1_000;

    List<? extends DialedStation> stations();

    /** Returns the settings of the first station. Those that concern the connection are equal for all. */
    StationSettings getSettings();

    int getConnectTimeoutMs();

    LinkTimeouts getLinkTimeouts();

    /** Groups {@code stations} by the socket that their addresses name; see {@link io.interlock.transport.Network#resolveAddresses}. */
    static <S extends StationSettings> Collection<List<S>> groupBySocket(
            List<S> stations, Function<List<String>, Map<String, String>> addressResolver) {
        Map<String, String> sockets = addressResolver.apply(
                stations.stream().map(StationSettings::address).toList());
        return stations.stream()
                .collect(Collectors.groupingBy(
                        station -> requireNonNull(sockets.get(station.address())),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values();
    }

    /** A command frame is sent by its deadline, so it must not be retransmitted for longer than {@code maxCommandDelayMs}. */
    default DialOptions createDialOptions() {
        StationSettings settings = getSettings();
        int maxCommandDelayMs = stations().stream()
                .mapToInt(station -> station.settings().getMaxCommandDelayMs())
                .min()
                .orElseThrow();
        return new DialOptions(
                getConnectTimeoutMs(),
                // The last fifth is left for the transit and the station.
                Math.max(MIN_RETRANSMISSION_MS, maxCommandDelayMs * 4 / 5),
                settings.allowsTls12(),
                settings.listCipherSuites(),
                settings.certificate());
    }

    default List<String> listProxyAddresses() {
        return stations().stream()
                .flatMap(station -> Stream.ofNullable(station.settings().proxyAddress()))
                .distinct()
                .toList();
    }

    default List<String> listStationIds() {
        return stations().stream().map(DialedStation::getId).toList();
    }
}
