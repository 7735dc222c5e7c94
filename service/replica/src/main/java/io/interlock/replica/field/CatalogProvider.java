package io.interlock.replica.field;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.interlock.core.api.GridSettings;
import io.interlock.core.model.GridModel;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.gateway.ReplicaToGateway.Catalog;
import io.interlock.protocol.gateway.ReplicaToGateway.SensorThreshold;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import io.interlock.replica.commit.StateSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The catalog of one model and threshold. It is encoded once, on first use, and never on the state thread. */
final class CatalogProvider {
    private final String modelHash;
    private final GridModel model;
    private final double liveVoltagePercent;
    private byte[] frame = {};

    CatalogProvider(StateSummary state, GridSettings initialSettings) {
        this.modelHash = state.modelHash();
        this.model = requireNonNull(state.model());
        this.liveVoltagePercent =
                requireNonNullElse(state.settings(), initialSettings).liveVoltagePercent();
    }

    String getCatalogId() {
        return modelHash + "@" + liveVoltagePercent;
    }

    boolean describesState(StateSummary state) {
        GridSettings settings = state.settings();
        return modelHash.equals(state.modelHash())
                && (settings == null || settings.liveVoltagePercent() == liveVoltagePercent);
    }

    synchronized byte[] encodeCatalog() {
        if (frame.length == 0) {
            List<StationPoints> stations = IntStream.range(
                            0, model.getStations().size())
                    .mapToObj(this::listPoints)
                    .toList();
            frame = BinaryCodec.encode(new Catalog(getCatalogId(), stations));
        }
        return frame;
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
