package io.interlock.replica.field;

import static org.assertj.core.api.Assertions.assertThat;

import io.interlock.core.api.GridSettings;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.Position;
import io.interlock.core.model.TestNetworkBuilder;
import io.interlock.protocol.codec.BinaryCodec;
import io.interlock.protocol.gateway.ReplicaToGateway;
import io.interlock.protocol.gateway.ReplicaToGateway.Catalog;
import io.interlock.protocol.gateway.ReplicaToGateway.CatalogChanges;
import io.interlock.protocol.gateway.ReplicaToGateway.StationPoints;
import io.interlock.replica.commit.StateSummary;
import org.junit.jupiter.api.Test;

class CatalogProviderTest {
    private final CatalogProvider first =
            createProvider("first", createStations().selectStation("C").addSensor("c.VT", "c1"), null);
    private final CatalogProvider second =
            createProvider("second", createStations().addSensor("b.VT", "b1"), first);

    @Test
    void sendsOnlyTheChangesToAGatewayWithThePreviousCatalog() {
        CatalogChanges changes = (CatalogChanges) decodeCatalog(first.getCatalogId());

        assertThat(changes.baseCatalogId()).isEqualTo(first.getCatalogId());
        assertThat(changes.changedStations()).extracting(StationPoints::station).containsExactly("B");
        assertThat(changes.removedStations()).containsExactly("C");
    }

    @Test
    void ignoresChangesThatWerePreparedForAnotherThreshold() {
        GridModel model = createStations().addSensor("b.VT", "b1").buildModel();
        StateSummary state = new StateSummary(1, 1, 1, 0, 3, null, model, "same", null, 0);
        CatalogProvider active = new CatalogProvider(state, new GridSettings(30), null);
        active.prepareChanges("same", model);

        byte[] frame = new CatalogProvider(state, new GridSettings(40), active).encodeCatalog(active.getCatalogId());

        assertThat(((CatalogChanges) BinaryCodec.decode(frame, ReplicaToGateway.class)).changedStations())
                .extracting(StationPoints::station)
                .containsExactly("B");
    }

    @Test
    void keepsThePreviousCatalogForOneWholeInterval() {
        second.expirePreviousCatalog();
        assertThat(decodeCatalog(first.getCatalogId())).isInstanceOf(CatalogChanges.class);

        second.expirePreviousCatalog();
        assertThat(decodeCatalog(first.getCatalogId())).isEqualTo(decodeCatalog(null));
    }

    @Test
    void sendsEveryStationToAnyOtherGateway() {
        Catalog catalog = (Catalog) decodeCatalog("older");

        assertThat(catalog).isEqualTo(decodeCatalog(null));

        assertThat(catalog.stations()).extracting(StationPoints::station).containsExactly("A", "B");
    }

    private ReplicaToGateway decodeCatalog(String knownCatalogId) {
        return BinaryCodec.decode(second.encodeCatalog(knownCatalogId), ReplicaToGateway.class);
    }

    private static TestNetworkBuilder createStations() {
        return new TestNetworkBuilder()
                .addBreaker("a.Q0", "a1", "a2", Position.OPEN)
                .selectStation("B")
                .addBreaker("b.Q0", "b1", "b2", Position.OPEN);
    }

    private static CatalogProvider createProvider(String hash, TestNetworkBuilder network, CatalogProvider previous) {
        return new CatalogProvider(
                new StateSummary(1, 1, 1, 0, 3, null, network.buildModel(), hash, null, 0),
                new GridSettings(30),
                previous);
    }
}
