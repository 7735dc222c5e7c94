package io.interlock.deployment;

import io.interlock.client.ClusterFile;
import io.interlock.core.InvalidInputException;
import io.interlock.core.api.Role;
import io.interlock.core.api.Tokens;
import io.interlock.core.api.User;
import io.interlock.core.state.log.EntryContent.Account;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The accounts of a new cluster, with authority in all stations. */
public final class InitialUsers {
    private static final int SIMULATION_OPERATOR_COUNT = 60;

    private final SecureRandom random = new SecureRandom();
    private final Map<String, Account> accounts = new LinkedHashMap<>();
    private final Map<String, String> generatedTokens = new LinkedHashMap<>();

    /** The content of {@code tokens.json}: the generated tokens by user name, and the simulator's. */
    record TokenFile(Map<String, String> users, String simulator) {}

    /** Adds {@code operator1} to {@code operator60}, two supervisors, and {@code scada}, {@code admin1} and {@code admin2} unless they exist. */
    public InitialUsers addSimulationUsers() {
        for (int number = 1; number <= SIMULATION_OPERATOR_COUNT; number++) {
            addUser("operator" + number, Role.OPERATOR);
        }
        addUser("supervisor1", Role.SUPERVISOR);
        addUser("supervisor2", Role.SUPERVISOR);
        if (!accounts.containsKey(ClusterFile.PROXY_USER)) {
            addUser(ClusterFile.PROXY_USER, Role.OPERATOR);
        }
        for (String name : List.of("admin1", "admin2")) {
            if (!accounts.containsKey(name)) {
                addUser(name, Role.ADMINISTRATOR);
            }
        }
        return this;
    }

    /** Adds {@code NAME} with a generated token, or {@code NAME=HASH} with the SHA-256 of a token that the user keeps. */
    public void addUser(String specification, Role... roles) {
        String[] parts = specification.split("=", 2);
        String name = parts[0];
        String tokenHash = parts.length == 2
                ? parts[1].toLowerCase(Locale.ROOT)
                : Tokens.hashToken(generatedTokens.computeIfAbsent(name, key -> Tokens.generateSecret(random)));
        if (!tokenHash.matches("[0-9a-f]{64}")) {
            throw new InvalidInputException("the token hash of user \"" + name + "\" is not 64 hexadecimal digits");
        }
        if (accounts.putIfAbsent(
                        name, new Account(new User(name, List.of(roles), true, List.of(), false), List.of(tokenHash)))
                != null) {
            throw new InvalidInputException("user \"" + name + "\" is named twice");
        }
    }

    List<Account> getAccounts() {
        return List.copyOf(accounts.values());
    }

    TokenFile createTokenFile() {
        return new TokenFile(generatedTokens, Tokens.generateSecret(random));
    }
}
