package io.interlock.core.state;

import io.interlock.core.api.EncodedModel;
import io.interlock.core.prover.topology.TopologyVersion;
import io.interlock.core.state.supervision.Supervision;
import io.interlock.core.state.table.ModelMigration;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.TableMigration;
import io.interlock.core.state.table.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * The migration of one version to a proposed model, from which its activation continues. Immutable.
 *
 * @param supervision that of the source of {@code tables}; null if that is blank
 */
record PreparedActivation(
        TableMigration tables,
        @Nullable Supervision supervision,
        @Nullable Supervision migratedSupervision) {
    /** Returns the latest preparation of {@code model} for the active model of {@code state}, or a blank one. */
    static PreparedActivation findLatest(InterlockState state, EncodedModel model) {
        ModelMigration migration = state.models
                .getCompiledModel(model)
                .getMigration(state.getTables().grid().getCompiledModel());
        PreparedActivation latest = state.models.findPreparation(model);
        // Earlier levels migrate by other rules.
        return latest != null
                        && latest.tables.models().equals(migration)
                        && state.formatLevel >= ModelMigration.LOCATION_LEVEL
                ? latest
                : new PreparedActivation(TableMigration.createBlank(migration), null, null);
    }

    /** Prepares {@code model} for the version of {@code state}, which it leaves unchanged, and returns the resulting topology. */
    static TopologyVersion prepareModel(InterlockState state, EncodedModel model) {
        PreparedActivation base = findLatest(state, model);
        Transaction transaction = new Transaction(state.getVersion(), state.getLogTimeMs(), 0, state.formatLevel);
        TableMigration tables = base.tables.migrateTables(state.getTables(), transaction);
        Supervision migrated = state.getSupervision().copy();
        base.migratePoints(migrated, tables.result(), transaction);
        if (state.formatLevel >= ModelMigration.LOCATION_LEVEL) {
            state.models.storePreparation(
                    model,
                    new PreparedActivation(
                            tables.publishVersion(), state.getSupervision().copy(), migrated.copy()));
        }
        return tables.result().grid().getTopology().publishVersion();
    }

    void migratePoints(Supervision current, NetworkTables next, Transaction transaction) {
        current.migratePoints(supervision, migratedSupervision, next, transaction);
    }
}
