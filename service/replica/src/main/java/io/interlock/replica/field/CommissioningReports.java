package io.interlock.replica.field;

import io.interlock.core.api.telemetry.RelayedCommand;
import io.interlock.core.api.telemetry.StationSetup;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EntryContent;
import io.interlock.core.state.supervision.Supervision;
import io.interlock.protocol.gateway.GatewayToReplica;
import io.interlock.replica.sequencer.Sequencer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Logs what gateways report about their IEC 60870-5-104 stations, as far as it is new and valid. */
final class CommissioningReports {
    private CommissioningReports() {}

    static void submitSetups(Sequencer sequencer, String gateway, GatewayToReplica.SetupReport report) {
        Supervision supervision = sequencer.getSpeculativeState().getSupervision();
        List<StationSetup> changed = report.setups().stream()
                .filter(setup -> !setup.equals(
                        supervision.getEvidence(setup.station()).setups().get(gateway)))
                .toList();
        List<String> removed = new ArrayList<>();
        if (report.allStations() != null) {
            removed.addAll(supervision.listDeclaredStations(gateway));
            removed.removeAll(Set.copyOf(report.allStations()));
        }
        if (!changed.isEmpty() || !removed.isEmpty()) {
            sequencer.submitReport(new EntryContent.Setups(gateway, changed, removed));
        }
    }

    static void submitRelay(Sequencer sequencer, String gateway, RelayedCommand command) {
        InterlockState state = sequencer.getSpeculativeState();
        GridModel model = state.getModel();
        int device = model.getPoints().findIndex(command.device());
        StationSetup setup =
                state.getSupervision().getEvidence(command.station()).setups().get(gateway);
        if (device != IdIndex.ABSENT
                && model.isSwitch(device)
                && model.getSwitch(device).station().equals(command.station())
                && setup != null
                && setup.shadow()
                && !state.getSupervision().isRelayLogged(command)) {
            sequencer.submitReport(new EntryContent.Relay(gateway, command));
        }
    }
}
