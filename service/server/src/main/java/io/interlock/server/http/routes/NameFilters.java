package io.interlock.server.http.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.interlock.archive.Archive;
import io.interlock.console.view.ElementResolver;
import io.interlock.core.NameKeys;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.SwitchRelease;
import io.interlock.core.api.User;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.supervision.Circuits;
import io.interlock.protocol.http.SearchHit;
import io.interlock.protocol.http.SearchHit.Kind;
import io.interlock.replica.QueryClass;
import io.interlock.server.http.routing.Exchange;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The query parameters station, device and user, resolved to ids. A value that neither the state nor the archive knows is
 * rejected, so that a typing error does not look like an empty result.
 *
 * @param bayIds the {@linkplain Circuits#listBayIds ids that belong to} {@code device}; empty without one
 */
record NameFilters(
        @Nullable String station,
        @Nullable String device,
        Set<String> bayIds,
        @Nullable String user) {
    static final String STATION_HELP = "A station's id or name, in any letter case.";
    static final String DEVICE_HELP = "A switch's id or name, in any letter case.";

    static CompletableFuture<NameFilters> resolveParameters(RouteContext context, Exchange exchange) {
        return resolveParameters(context, exchange, Set.of());
    }

    /** A device that is no switch may be an element of {@code otherDeviceKinds}. */
    static CompletableFuture<NameFilters> resolveParameters(
            RouteContext context, Exchange exchange, Set<Kind> otherDeviceKinds) {
        if (Stream.of("station", "device", "user").noneMatch(exchange.parameters()::containsKey)) {
            return completedFuture(new NameFilters(null, null, Set.of(), null));
        }
        String reader = exchange.getUser().name();
        Resolution resolution = new Resolution(exchange, otherDeviceKinds, new TreeMap<>());
        return context.service()
                .queryVersion(reader, QueryClass.INTERACTIVE, resolution::resolveInState)
                .thenCompose(filters -> resolution.unresolvedValues().isEmpty()
                        ? completedFuture(filters)
                        : context.service().queryArchive(reader, archive -> {
                            resolution.requireInArchive(archive);
                            return filters;
                        }));
    }

    boolean matchesDevice(String otherDevice) {
        return device == null || device.equals(otherDevice);
    }

    private record Resolution(Exchange exchange, Set<Kind> otherDeviceKinds, Map<String, String> unresolvedValues) {
        NameFilters resolveInState(InterlockState state) {
            String station = resolveParameter("station", text -> findElementId(state, Kind.STATION, text, null));
            String device = resolveParameter("device", text -> findDeviceId(state, text, station));
            return new NameFilters(
                    station,
                    device,
                    device == null ? Set.of() : Circuits.listBayIds(state.getModel(), device),
                    resolveParameter("user", text -> findUserName(state, text)));
        }

        /** Equipment that a model update has removed keeps its history. */
        void requireInArchive(Archive archive) {
            unresolvedValues.forEach((parameter, value) -> {
                if (!archive.hasSwitchingRecords(value)) {
                    throw RejectedException.createNotFound(parameter, value.strip());
                }
            });
        }

        private @Nullable String resolveParameter(String parameter, Function<String, @Nullable String> resolver) {
            String text = exchange.findParameter(parameter);
            String id = text == null ? null : resolver.apply(text);
            if (text != null && id == null) {
                unresolvedValues.put(parameter, text);
                return text;
            }
            return id;
        }

        private @Nullable String findDeviceId(InterlockState state, String text, @Nullable String station) {
            String id = findElementId(state, Kind.SWITCH, text, station);
            return id != null ? id : findByName(state, otherDeviceKinds, text, null);
        }

        private static @Nullable String findElementId(
                InterlockState state, Kind kind, String text, @Nullable String station) {
            IdIndex ids = kind == Kind.STATION
                    ? state.getModel().getStations()
                    : state.getModel().getPoints();
            return ids.findIndex(text) != IdIndex.ABSENT ? text : findByName(state, Set.of(kind), text, station);
        }

        private static @Nullable String findByName(
                InterlockState state, Set<Kind> kinds, String text, @Nullable String station) {
            SearchHit element = ElementResolver.findElements(state.getModel(), kinds, Set.of(text), station)
                    .get(text);
            return element == null ? null : element.id();
        }

        private static @Nullable String findUserName(InterlockState state, String text) {
            String key = NameKeys.normalizeName(text);
            return state.findUser(text) != null
                    ? text
                    : Stream.concat(
                                    state.getUsers().stream().map(User::name),
                                    Stream.of(SwitchRelease.RESTORE_USER, SwitchRelease.UPGRADE_USER))
                            .filter(name -> NameKeys.normalizeName(name).equals(key))
                            .reduce((first, second) -> {
                                throw RejectedException.createInvalid("User '%s' is ambiguous: it matches '%s' and '%s'"
                                        .formatted(text, first, second));
                            })
                            .orElse(null);
        }
    }
}
