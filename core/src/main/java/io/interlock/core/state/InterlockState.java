package io.interlock.core.state;

import io.interlock.core.api.AdminChange;
import io.interlock.core.api.EncodedModel;
import io.interlock.core.api.Permit;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.SensorOutage;
import io.interlock.core.api.StationLink;
import io.interlock.core.api.Tag;
import io.interlock.core.api.Token;
import io.interlock.core.api.User;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.core.model.GridModel;
import io.interlock.core.rules.RuleModes;
import io.interlock.core.state.log.LogEntry;
import io.interlock.core.telemetry.FieldCommand;
import io.interlock.core.topology.TopologyState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicated state. Not thread-safe, even for reads: give each thread its own copy. */
@SuppressWarnings({"DoNotCallSuggester", "UnusedVariable"})
public final class InterlockState {
    public InterlockState(ModelCache models) {}

    public static InterlockState fromSnapshot(StateSnapshot snapshot, ModelCache models) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public StateSnapshot createSnapshot() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public InterlockState copy() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public Effects applyEntry(LogEntry entry, long appendTerm) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public boolean isBootstrapped() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public long getVersion() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public long getTerm() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public long getLogTimeMs() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public long getIncarnation() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public GridModel getModel() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public EncodedModel getEncodedModel() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public RuleModes getRuleModes() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public TopologyState getTopology() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public List<StationLink> getStationLinks() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public StationLink getStationLink(int station) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public @Nullable Long findStationEpoch(String station) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public List<Permit> getOutstandingPermits() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public int getOutstandingPermitCount() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public @Nullable Permit findOutstandingPermit(String permitId) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public List<FieldCommand> getUnresolvedCommands() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public List<RuleOverride> getOverrides() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public List<Tag> getTags() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public List<AdminChange> getProposedChanges() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public List<EncodedModel> getProposedModels() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public List<SensorOutage> getSensorOutages() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public List<User> getUsers() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public @Nullable User findUser(String name) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public List<Token> getTokens() {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public @Nullable User findUserByTokenHash(String tokenHash) {
        throw new UnsupportedOperationException("not implemented yet");
    }

    public WhatIfResult previewCommand(WhatIfRequest request) {
        throw new UnsupportedOperationException("not implemented yet");
    }
}
