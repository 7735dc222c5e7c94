package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Token;
import io.interlock.core.api.Tokens;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Manages bearer tokens. Secrets are generated here, and only their hashes are sent. */
@AutoService(Subcommand.class)
@Command(name = "token", description = "List, create or revoke bearer tokens.")
public final class TokenCommand extends ClientCommand {
    private static final Table<Token> TOKENS = new Table<Token>()
            .addColumn("TOKEN", Token::id)
            .addColumn("USER", Token::user)
            .addColumn("REVOKED", Token::revoked)
            .addColumn("LABEL", Token::label);

    @Override
    public Integer call() {
        return printTable(session -> session.getAdministration().listTokens(), TOKENS);
    }

    @Command(name = "create", description = "Create another token of your own.")
    int createToken(@Parameters(paramLabel = "LABEL") String label) {
        String secret = generateSecret();
        return printReply(
                session -> session.getAdministration()
                        .issueOwnToken(label, secret)
                        .thenApply(token -> new SecretReply(token, secret)),
                SecretReply::formatLines);
    }

    @Command(
            name = "issue",
            description = "Propose a token for another user. Each administrator sees only one share of it.")
    int issueToken(
            @Parameters(paramLabel = "USER") String user,
            @Parameters(paramLabel = "LABEL") String label,
            @Mixin Justification justification) {
        String share = generateSecret();
        AdminAction action = new AdminAction.IssueToken(user, label, Tokens.hashToken(share));
        return printReply(
                session -> session.getAdministration()
                        .proposeChange(action, justification.text)
                        .thenApply(change -> new SecretReply(change, share)),
                SecretReply::formatLines);
    }

    @Command(name = "revoke", description = "Revoke a token by the id in the list.")
    int revokeToken(@Parameters(paramLabel = "ID") String tokenId) {
        return printRow(session -> session.getAdministration().revokeToken(tokenId), TOKENS);
    }
}
