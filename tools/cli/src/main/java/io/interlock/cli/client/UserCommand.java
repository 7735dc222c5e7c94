package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Role;
import io.interlock.core.api.User;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages accounts. */
@AutoService(Subcommand.class)
@Command(name = "user", description = "List the users, or propose to create or change one.")
public final class UserCommand extends ClientCommand {
    /** The complete definition of an account. */
    static final class Account {
        @Parameters(paramLabel = "NAME", description = "The user's name; for OIDC, the value of the user claim.")
        String name;

        @Option(
                names = "--role",
                required = true,
                split = ",",
                paramLabel = "ROLE",
                description = "${COMPLETION-CANDIDATES}.")
        List<Role> roles;

        @Option(
                names = "--station",
                paramLabel = "ID",
                description = "A station in which the user may operate. Repeatable.")
        List<String> stations = new ArrayList<>();

        @Option(names = "--all-stations", description = "Let the user operate everywhere.")
        boolean allStations;

        @Option(names = "--disabled", description = "Reject the user's tokens.")
        boolean disabled;

        User toUser() {
            return new User(name, roles, allStations, stations, disabled);
        }
    }

    @Override
    public Integer call() {
        return printTable(
                session -> session.getAdministration().listUsers(),
                new Table<User>()
                        .addColumn("USER", User::name)
                        .addColumn("ROLES", User::roles)
                        .addColumn("DISABLED", User::disabled)
                        .addColumn("STATIONS", user -> user.allStations() ? "(all)" : user.stations()));
    }

    @Command(name = "create", description = "Propose a new user.")
    int createUser(@Mixin Account account, @Mixin Justification justification) {
        return proposeChange(new AdminAction.CreateUser(account.toUser()), justification.text);
    }

    @Command(name = "update", description = "Propose to replace a user's roles, stations and disabled flag.")
    int updateUser(@Mixin Account account, @Mixin Justification justification) {
        return proposeChange(new AdminAction.UpdateUser(account.toUser()), justification.text);
    }
}
