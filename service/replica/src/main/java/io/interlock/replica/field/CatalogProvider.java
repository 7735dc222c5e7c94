package io.interlock.replica.field;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.GridSettings;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.ModelMemo;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.gateway.ReplicaToGateway.Catalog;
import io.interlock.protocol.gateway.ReplicaToGateway.CatalogChanges;
import io.interlock.protocol.gateway.ReplicaToGateway.SensorThreshold;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import io.interlock.replica.commit.StateSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog of one model and threshold. It is encoded once, on first use, and never on the state thread. A gateway
 * reports nothing until it has the current catalog, so one that has the previous catalog gets only the changes.
 */
final class CatalogProvider {
    /** The stations that differ between each proposed model and the catalog that it would replace. */
    private static final ModelMemo<Map<String, List<Integer>>> PREPARED_CHANGES =
            new ModelMemo<>(model -> new ConcurrentHashMap<>());

    private final Source source;
    private volatile @Nullable Source previous;
    private boolean isPreviousExpiring;
    private byte[] completeFrame = {};
    private byte[] changesFrame = {};

    private record Source(String modelHash, GridModel model, double liveVoltagePercent) {
        String getCatalogId() {
            return modelHash + "@" + liveVoltagePercent;
        }

        Stream<StationPoints> streamStations() {
            return IntStream.range(0, model.getStations().size()).mapToObj(this::listPoints);
        }

        /** Compares every point of the grid, unless that was done for the same pair of catalogs. */
        List<Integer> listChangedStations(Source base) {
            return PREPARED_CHANGES
                    .getValue(model)
                    .computeIfAbsent(
                            base.getCatalogId() + ">" + getCatalogId(),
                            key -> IntStream.range(0, model.getStations().size())
                                    .filter(station -> !base.containsEntry(listPoints(station)))
                                    .boxed()
                                    .toList());
        }

        private boolean containsEntry(StationPoints entry) {
            int station = model.getStations().findIndex(entry.station());
            return station != IdIndex.ABSENT && listPoints(station).equals(entry);
        }

        private StationPoints listPoints(int station) {
            List<String> switches = new ArrayList<>();
            List<SensorThreshold> sensors = new ArrayList<>();
            for (int point : model.getStationPoints(station)) {
                String pointId = model.getPoints().getId(point);
                if (model.isSwitch(point)) {
                    switches.add(pointId);
                } else {
                    double nominalKv = model.getSensorNominalKv(point);
                    sensors.add(new SensorThreshold(pointId, nominalKv * liveVoltagePercent / 100));
                }
            }
            return new StationPoints(model.getStations().getId(station), switches, sensors);
        }
    }

    CatalogProvider(StateSummary state, GridSettings initialSettings, @Nullable CatalogProvider predecessor) {
        source = new Source(
                state.modelHash(),
                requireNonNull(state.model()),
                requireNonNullElse(state.settings(), initialSettings).liveVoltagePercent());
        previous = predecessor == null ? null : predecessor.source;
    }

    String getCatalogId() {
        return source.getCatalogId();
    }

    /** Compares this catalog with that of a proposed model now, because telemetry pauses from its activation until gateways have the changes. */
    void prepareChanges(String modelHash, GridModel model) {
        var unused = new Source(modelHash, model, source.liveVoltagePercent()).listChangedStations(source);
    }

    boolean describesState(StateSummary state) {
        GridSettings settings = state.settings();
        return source.modelHash().equals(state.modelHash())
                && (settings == null || settings.liveVoltagePercent() == source.liveVoltagePercent());
    }

    /** The second call frees the previous model. A gateway that still has its catalog then gets the complete one. */
    void expirePreviousCatalog() {
        if (isPreviousExpiring) {
            previous = null;
        }
        isPreviousExpiring = true;
    }

    /** Returns the frame for a gateway that has the catalog {@code knownCatalogId}, or none if that is null. */
    synchronized byte[] encodeCatalog(@Nullable String knownCatalogId) {
        Source base = previous;
        if (base != null && base.getCatalogId().equals(knownCatalogId)) {
            if (changesFrame.length == 0) {
                changesFrame = BinaryCodec.encode(createChanges(base));
            }
            return changesFrame;
        }
        if (completeFrame.length == 0) {
            completeFrame = BinaryCodec.encode(
                    new Catalog(getCatalogId(), source.streamStations().toList()));
        }
        return completeFrame;
    }

    private CatalogChanges createChanges(Source base) {
        return new CatalogChanges(
                getCatalogId(),
                base.getCatalogId(),
                source.listChangedStations(base).stream()
                        .map(source::listPoints)
                        .toList(),
                base.model().getDefinition().stations().stream()
                        .map(ModelDefinition.Station::id)
                        .filter(station -> source.model().getStations().findIndex(station) == IdIndex.ABSENT)
                        .toList());
    }
}
