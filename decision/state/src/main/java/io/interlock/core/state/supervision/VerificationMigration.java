package io.interlock.core.state.supervision;

import io.interlock.core.model.IdIndex;
import io.interlock.core.state.table.ModelMigration;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.Transaction;
import java.util.Set;
import java.util.function.Predicate;

/** Applies a model update to the verifications of addresses. */
final class VerificationMigration {
    /** From this format level on, the points of an empty bay need a new verification once it has equipment. */
    private static final int EMPTY_BAY_LEVEL = 5;

    /** From this format level on, an activation visits only the stations whose points it changes. */
    private static final int CHANGED_STATIONS_LEVEL = 5;

    private VerificationMigration() {}

    /** Ends the verification of each id that may name other equipment in {@code next}, since its row still drives the previous one. */
    static void endMovedVerifications(Supervision supervision, NetworkTables next, Transaction transaction) {
        ModelMigration migration = transaction.findMigration();
        if (migration == null || transaction.getFormatLevel() < ModelMigration.LOCATION_LEVEL) {
            return;
        }
        Predicate<String> isMoved = id -> {
            int point = next.grid().getModel().getPoints().findIndex(id);
            int previousPoint = point == IdIndex.ABSENT ? IdIndex.ABSENT : migration.getPreviousPoint(point);
            return previousPoint == IdIndex.ABSENT
                    || !migration.isSameEquipment(previousPoint)
                    || (transaction.getFormatLevel() >= EMPTY_BAY_LEVEL
                            && migration.getGainedEquipment().containsKey(previousPoint));
        };
        Set<String> stations = transaction.getFormatLevel() < CHANGED_STATIONS_LEVEL
                ? supervision.evidence.keySet()
                : migration.getChangedStations();
        for (String station : stations) {
            AddressEvidence evidence = supervision.evidence.get(station);
            if (evidence == null) {
                continue;
            }
            supervision.replaceEvidence(evidence.withoutAttestations(isMoved), next, transaction);
            if (supervision.getAwaitedCommands(station, transaction.getLogTimeMs()).stream()
                    .map(AwaitedCommand::device)
                    .anyMatch(isMoved)) {
                new AddressMonitor(supervision, next, transaction).preventVerification(station, null);
            }
        }
    }
}
