package io.interlock.core.decider.request;

import io.interlock.core.NameKeys;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.Request;
import io.interlock.core.api.Role;
import io.interlock.core.api.Token;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import io.interlock.core.decider.check.DecisionContext;
import io.interlock.core.model.GridModel;
import io.interlock.core.state.IdType;
import io.interlock.core.state.UserDirectory;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Decides requests on a user's own tokens, and validates changes of accounts. */
public final class AccountDecider {
    private static final int MAX_USER_COUNT = 10_000;
    private static final int MAX_AREA_STATION_COUNT = 500_000;
    private static final int MAX_TOKENS_PER_USER = 20;
    private static final int MIN_ADMINISTRATOR_COUNT = 2;
    private static final Pattern HASH_PATTERN = Pattern.compile("[0-9a-f]{64}");
    private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("\\p{C}");

    private final DecisionContext context;
    private final UserDirectory users;

    AccountDecider(DecisionContext context) {
        this.context = context;
        users = context.state().getUserDirectory();
    }

    Token issueOwnToken(User user, Request.IssueOwnToken request) {
        validateNewToken(user.name(), request.label(), request.tokenHash());
        return new Token(context.createId(IdType.TOKEN), user.name(), request.label(), false);
    }

    Token revokeToken(User user, Request.RevokeToken request) {
        Token token = users.getTokens().stream()
                .filter(candidate -> candidate.id().equals(request.tokenId()))
                .findFirst()
                .orElseThrow(() -> RejectedException.createNotFound("token", request.tokenId()));
        if (!token.user().equals(user.name()) && !user.hasRole(Role.ADMINISTRATOR)) {
            throw RejectedException.createForbidden("Only its user or an administrator may revoke token " + token.id());
        }
        requireAdministrators(users.withoutToken(token.id()));
        return new Token(token.id(), token.user(), token.label(), true);
    }

    /** Validates a token, given the hash of its only share or of each of its two shares. */
    void validateNewToken(String userName, String label, String... shareHashes) {
        requireUser(userName);
        DecisionContext.validateText("label", label, DecisionContext.MAX_NAME_LENGTH);
        if (!Stream.of(shareHashes).allMatch(HASH_PATTERN.asMatchPredicate())) {
            throw RejectedException.createInvalid("The hash of a token share must be 64 lowercase hexadecimal digits");
        }
        if (users.hasTokenHash(String.join(Tokens.SHARE_SEPARATOR, shareHashes))) {
            throw RejectedException.createConflict("A token with this hash already exists");
        }
        long tokenCount = users.getTokens().stream()
                .filter(token -> token.user().equals(userName))
                .count();
        DecisionContext.requireCapacity("tokens of one user", tokenCount, MAX_TOKENS_PER_USER);
    }

    void validateCreation(User user) {
        validateUser(user, context.state().getModel());
        String key = NameKeys.normalizeName(user.name());
        for (User existing : users.getUsers()) {
            if (existing.name().equalsIgnoreCase(user.name())
                    || NameKeys.normalizeName(existing.name()).equals(key)) {
                throw RejectedException.createConflict("User '" + existing.name() + "' already exists");
            }
        }
        DecisionContext.requireCapacity("users", users.getUsers().size(), MAX_USER_COUNT);
        requireAreaCapacity(user);
    }

    void validateUpdate(AdminAction.UpdateUser update) {
        User user = update.user();
        requireUser(user.name());
        if (update.previous() != null && !update.previous().equals(users.findUser(user.name()))) {
            throw RejectedException.createConflict(
                    "User '" + user.name() + "' differs from previous; read the account again");
        }
        validateUser(user, context.state().getModel());
        requireAreaCapacity(user);
        requireAdministrators(users.withUser(user));
    }

    public static void validateUser(User user, GridModel model) {
        DecisionContext.validateText("name", user.name(), DecisionContext.MAX_NAME_LENGTH);
        if (!user.name().equals(user.name().strip())
                || INVISIBLE_CHARACTER.matcher(user.name()).find()) {
            throw RejectedException.createInvalid(
                    "name must not contain invisible characters, or start or end with a space");
        }
        if (user.roles().isEmpty()
                || Set.copyOf(user.roles()).size() < user.roles().size()) {
            throw RejectedException.createInvalid("roles of user '" + user.name() + "' must list one or more of "
                    + List.of(Role.values()) + ", each once");
        }
        if (user.allStations() && !user.stations().isEmpty()) {
            throw RejectedException.createInvalid(
                    "stations of user '" + user.name() + "' must be empty if allStations is true");
        }
        user.stations().forEach(model.getStations()::requireIndex);
    }

    private void requireAreaCapacity(User user) {
        long otherCount = users.getUsers().stream()
                .filter(other -> !other.name().equals(user.name()))
                .mapToLong(other -> other.stations().size())
                .sum();
        if (!user.stations().isEmpty()) {
            DecisionContext.requireCapacity(
                    "stations in the areas of all users",
                    otherCount + user.stations().size() - 1,
                    MAX_AREA_STATION_COUNT);
        }
    }

    private void requireUser(String name) {
        if (users.findUser(name) == null) {
            throw RejectedException.createNotFound("user", name);
        }
    }

    /** With fewer than two administrators, no change could ever be approved again. */
    private void requireAdministrators(UserDirectory changed) {
        if (changed.countAdministrators() < Math.min(MIN_ADMINISTRATOR_COUNT, users.countAdministrators())) {
            throw RejectedException.createConflict(
                    "This would leave fewer than two administrators with a token; first issue a replacement token or add an administrator");
        }
    }
}
