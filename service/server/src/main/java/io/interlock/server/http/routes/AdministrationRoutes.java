package io.interlock.server.http.routes;

import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.interlock.console.view.Inbox;
import io.interlock.core.analysis.ProposalReviewer;
import io.interlock.core.api.AdminChange;
import io.interlock.core.api.ChangePage;
import io.interlock.core.api.ChangeReview;
import io.interlock.core.api.GridSettings;
import io.interlock.core.api.InboxItem;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.SensorOutage;
import io.interlock.core.api.Token;
import io.interlock.core.api.User;
import io.interlock.core.state.InterlockState;
import io.interlock.replica.QueryClass;
import io.interlock.server.http.routing.Route;
import io.interlock.server.http.routing.Route.Access;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Users, tokens, rule modes and the changes that need two administrators. */
final class AdministrationRoutes {
    private AdministrationRoutes() {}

    static List<Route> createChangeRoutes(RouteContext context) {
        return List.of(
                context.defineLoggedRequest(
                        Route.define(
                                        POST,
                                        "/v1/changes",
                                        "Propose a change of a rule mode, user, token, sensor or tag owner")
                                .setAccess(Access.ADMINISTRATOR),
                        Request.ProposeChange.class,
                        AdminChange.class),
                context.defineLoggedRequest(
                        Route.define(
                                        POST,
                                        "/v1/changes/{changeId}/approve",
                                        "Approve and apply another administrator's proposal")
                                .setAccess(Access.ADMINISTRATOR),
                        Request.ApproveChange.class,
                        AdminChange.class),
                context.defineLoggedRequest(
                        Route.define(DELETE, "/v1/changes/{changeId}", "Reject or withdraw a proposal")
                                .setAccess(Access.ADMINISTRATOR),
                        Request.RejectChange.class,
                        AdminChange.class),
                Route.define(GET, "/v1/changes", "List the proposals that await approval")
                        .replyWithList(
                                AdminChange.class,
                                exchange -> context.readState(exchange, InterlockState::getProposedChanges)),
                Route.define(GET, "/v1/changes/{changeId}/review", "Compare a proposal with the present state")
                        .setAccess(Access.ADMINISTRATOR)
                        .replyWith(
                                ChangeReview.class,
                                exchange -> context.readState(
                                        exchange,
                                        QueryClass.STUDY,
                                        state -> ProposalReviewer.reviewProposal(
                                                state, exchange.getParameter("changeId")))),
                Route.define(GET, "/v1/change-history", "List the ended changes, with who proposed and decided each")
                        .addQueryParameter("cursor", "The nextCursor of the previous page.")
                        .replyWith(
                                ChangePage.class,
                                exchange -> context.readArchive(
                                        exchange,
                                        archive -> archive.listEndedChanges(exchange.findParameter("cursor")))),
                Route.define(GET, "/v1/rule-defaults", "Get the default mode of every configurable rule")
                        .replyWith(
                                RuleModes.class,
                                exchange -> completedFuture(RuleModes.of(ReasonCode.RULES.stream()
                                        .collect(Collectors.toMap(rule -> rule, ReasonCode::getDefaultMode))))),
                Route.define(GET, "/v1/rules", "Get the configured rule modes; other rules have their default")
                        .replyWith(
                                RuleModes.class, exchange -> context.readState(exchange, InterlockState::getRuleModes)),
                Route.define(GET, "/v1/settings", "Get the live-voltage threshold")
                        .replyWith(
                                GridSettings.class,
                                exchange -> context.readState(
                                        exchange,
                                        state -> Optional.ofNullable(state.findSettings())
                                                .orElseThrow(
                                                        () -> RejectedException.createConflict(
                                                                "Each replica uses its own liveVoltagePercent until all are upgraded")))),
                Route.define(GET, "/v1/sensor-outages", "List the voltage sensors that are out of service")
                        .replyWithList(
                                SensorOutage.class,
                                exchange -> context.readState(exchange, InterlockState::getSensorOutages)));
    }

    static List<Route> createUserRoutes(RouteContext context) {
        return List.of(
                Route.define(GET, "/v1/me", "Get the authenticated user")
                        .replyWith(User.class, exchange -> completedFuture(exchange.getUser())),
                Route.define(
                                GET,
                                "/v1/inbox",
                                "List the approvals, signatures, handovers and commands in doubt that await you")
                        .replyWithList(
                                InboxItem.class,
                                exchange -> context.readState(
                                        exchange, state -> Inbox.listItems(state, exchange.getUser()))),
                Route.define(GET, "/v1/users", "List the users with their roles and stations")
                        .replyWithList(User.class, exchange -> context.readState(exchange, InterlockState::getUsers)),
                context.defineLoggedRequest(
                        Route.define(POST, "/v1/tokens", "Register the SHA-256 hash of another token of your own")
                                .setAccess(Access.LOCAL_USER),
                        Request.IssueOwnToken.class,
                        Token.class),
                context.defineLoggedRequest(
                        Route.define(DELETE, "/v1/tokens/{tokenId}", "Revoke a token")
                                .setAccess(Access.LOCAL_USER),
                        Request.RevokeToken.class,
                        Token.class),
                Route.define(GET, "/v1/tokens", "List your tokens or, as an administrator, all tokens")
                        .replyWithList(
                                Token.class,
                                exchange ->
                                        context.readState(exchange, state -> listTokens(state, exchange.getUser()))));
    }

    private static List<Token> listTokens(InterlockState state, User user) {
        return state.getTokens().stream()
                .filter(token ->
                        user.hasRole(Role.ADMINISTRATOR) || token.user().equals(user.name()))
                .toList();
    }
}
