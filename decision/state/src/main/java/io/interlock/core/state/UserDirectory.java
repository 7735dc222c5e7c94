package io.interlock.core.state;

import io.interlock.core.api.Role;
import io.interlock.core.api.Token;
import io.interlock.core.api.User;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The accounts and their token hashes. Immutable, so any thread may authenticate with it. */
public final class UserDirectory {
    static final UserDirectory EMPTY = new UserDirectory(List.of(), List.of());

    private final Map<String, User> usersByName = new LinkedHashMap<>();
    private final Map<String, Credential> credentialsByHash = new LinkedHashMap<>();

    /** A valid token and its stored form. */
    public record Credential(Token token, String hash) {}

    UserDirectory(List<User> users, List<Credential> credentials) {
        users.forEach(user -> usersByName.put(user.name(), user));
        credentials.forEach(credential -> credentialsByHash.put(credential.hash(), credential));
    }

    public List<User> getUsers() {
        return List.copyOf(usersByName.values());
    }

    /** Returns the account with {@code name}, even if it is disabled, or null. */
    public @Nullable User findUser(String name) {
        return usersByName.get(name);
    }

    /** Returns the enabled account that has a token with {@code tokenHash}, or null. */
    public @Nullable User findUserByTokenHash(String tokenHash) {
        Credential credential = credentialsByHash.get(tokenHash);
        User user = credential == null ? null : findUser(credential.token().user());
        return user == null || user.disabled() ? null : user;
    }

    public List<Token> getTokens() {
        return credentialsByHash.values().stream().map(Credential::token).toList();
    }

    List<Credential> getCredentials() {
        return List.copyOf(credentialsByHash.values());
    }

    public boolean hasTokenHash(String tokenHash) {
        return credentialsByHash.containsKey(tokenHash);
    }

    /** Counts the enabled administrators who have a token. */
    public long countAdministrators() {
        return getTokens().stream()
                .map(Token::user)
                .distinct()
                .map(usersByName::get)
                .filter(user -> user != null && user.hasRole(Role.ADMINISTRATOR))
                .count();
    }

    public UserDirectory withUser(User user) {
        return new UserDirectory(
                Stream.concat(usersByName.values().stream(), Stream.of(user)).toList(), getCredentials());
    }

    UserDirectory withToken(Token token, String hash) {
        return new UserDirectory(
                getUsers(),
                Stream.concat(credentialsByHash.values().stream(), Stream.of(new Credential(token, hash)))
                        .toList());
    }

    public UserDirectory withoutToken(String tokenId) {
        return new UserDirectory(
                getUsers(),
                credentialsByHash.values().stream()
                        .filter(credential -> !credential.token().id().equals(tokenId))
                        .toList());
    }
}
