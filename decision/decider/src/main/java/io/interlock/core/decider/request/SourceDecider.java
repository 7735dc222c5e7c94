package io.interlock.core.decider.request;

import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.SourceMark;
import io.interlock.core.api.User;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.model.GridModel;
import java.util.List;

/** Decides the marks that keep supply plans from using a source. */
final class SourceDecider {
    private SourceDecider() {}

    static SourceMark markSource(GridModel model, User user, Request.MarkSource request) {
        DecisionContext.validateText("justification", request.justification(), DecisionContext.MAX_TEXT_LENGTH);
        int source = RejectedException.requireIndex(model.getSources(), "source", request.source());
        String station = model.getNode(model.getSourceNode(source)).station();
        DecisionContext.requireAuthority(user, List.of(station));
        return new SourceMark(request.source(), station, request.unavailable(), user.name(), request.justification());
    }
}
