package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.interlock.core.api.Acknowledgement;
import io.interlock.core.api.Decision;
import io.interlock.core.api.Permit;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.RuleOverride;
import io.interlock.core.api.Tag;
import io.interlock.core.api.WhatIfRequest;
import io.interlock.core.api.WhatIfResult;
import io.interlock.core.planning.Risks;
import io.interlock.core.state.InterlockState;
import io.interlock.server.http.routing.Route;
import java.util.List;

/** Commands, permits, overrides and tags. */
final class CommandRoutes {
    private CommandRoutes() {}

    static List<Route> createPermitRoutes(RouteContext context) {
        return List.of(
                context.defineLoggedRequest(
                        Route.define(POST, "/v1/commands", "Request a permit, and optionally dispatch it at once"),
                        Request.Command.class,
                        Decision.class),
                context.defineLoggedRequest(
                        Route.define(
                                POST, "/v1/permits/{permitId}/dispatch", "Check a permit again and send its command"),
                        Request.Dispatch.class,
                        Decision.class),
                context.defineLoggedRequest(
                        Route.define(DELETE, "/v1/permits/{permitId}", "Cancel an issued permit"),
                        Request.CancelPermit.class,
                        Permit.class),
                context.defineLoggedRequest(
                        Route.define(POST, "/v1/permits/{permitId}/release", "Sign the release of an in-doubt permit"),
                        Request.ReleasePermit.class,
                        Permit.class),
                context.defineLoggedRequest(
                        Route.define(POST, "/v1/no-operation", "Commit an empty log entry, to measure latency"),
                        Request.NoOperation.class,
                        Acknowledgement.class),
                Route.define(POST, "/v1/what-if", "Preview a command without reserving or logging anything")
                        .acceptJson(WhatIfRequest.class)
                        .replyWith(WhatIfResult.class, exchange -> {
                            WhatIfRequest request = exchange.bindBody(WhatIfRequest.class);
                            return context.readState(exchange, state -> Risks.previewCommand(state, request));
                        }),
                Route.define(GET, "/v1/permits", "List the issued, dispatched and in-doubt permits")
                        .addQueryParameter("device", NameFilters.DEVICE_HELP)
                        .replyWithList(
                                Permit.class,
                                exchange -> context.readFilteredState(
                                        exchange,
                                        (state, filters) -> state.getOutstandingPermits().stream()
                                                .filter(permit -> filters.matchesDevice(permit.device()))
                                                .toList())),
                Route.define(GET, "/v1/permits/{permitId}", "Get an outstanding or ended permit")
                        .replyWith(Permit.class, exchange -> {
                            String id = exchange.getParameter("permitId");
                            return context.service()
                                    .findPermit(exchange.getUser().name(), id)
                                    .thenApply(permit ->
                                            permit.orElseThrow(() -> RejectedException.createNotFound("permit", id)));
                        }));
    }

    static List<Route> createOverrideRoutes(RouteContext context) {
        return List.of(
                context.defineLoggedRequest(
                        Route.define(POST, "/v1/overrides", "Request an override of a refused decision"),
                        Request.RequestOverride.class,
                        RuleOverride.class),
                context.defineLoggedRequest(
                        Route.define(POST, "/v1/overrides/{overrideId}/approve", "Approve another user's override"),
                        Request.ApproveOverride.class,
                        RuleOverride.class),
                context.defineLoggedRequest(
                        Route.define(
                                DELETE,
                                "/v1/overrides/{overrideId}",
                                "Withdraw your override, or reject another user's"),
                        Request.CancelOverride.class,
                        RuleOverride.class),
                Route.define(GET, "/v1/overrides/{overrideId}", "Get an open or ended override")
                        .replyWith(
                                RuleOverride.class,
                                exchange -> context.readArchivedResource(exchange, "override", RuleOverride.class)),
                Route.define(GET, "/v1/overrides", "List the requested and approved overrides")
                        .addQueryParameter("device", NameFilters.DEVICE_HELP)
                        .replyWithList(
                                RuleOverride.class,
                                exchange -> context.readFilteredState(
                                        exchange,
                                        (state, filters) -> state.getOverrides().stream()
                                                .filter(override -> filters.matchesDevice(override.device()))
                                                .toList())));
    }

    static List<Route> createTagRoutes(RouteContext context) {
        return List.of(
                context.defineLoggedRequest(
                        Route.define(POST, "/v1/tags", "Add a do-not-operate tag, a hold or a portable earth"),
                        Request.AddTag.class,
                        Tag.class),
                context.defineLoggedRequest(
                        Route.define(POST, "/v1/tags/{tagId}/join", "Become an owner of a tag"),
                        Request.JoinTag.class,
                        Tag.class),
                context.defineLoggedRequest(
                        Route.define(
                                DELETE, "/v1/tags/{tagId}", "Stop owning a tag; it is removed with its last owner"),
                        Request.RemoveTag.class,
                        Tag.class),
                Route.define(GET, "/v1/tags", "List the tags and portable earths")
                        .replyWithList(Tag.class, exchange -> context.readState(exchange, InterlockState::getTags)));
    }
}
