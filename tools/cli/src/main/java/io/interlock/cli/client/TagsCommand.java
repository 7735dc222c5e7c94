package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.Session;
import io.interlock.core.api.AdminAction;
import io.interlock.core.api.Request;
import io.interlock.core.api.Tag;
import io.interlock.core.api.TagKind;
import io.interlock.protocol.http.SearchHit;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages safety tags and portable earths. */
@AutoService(Subcommand.class)
@Command(name = "tags", description = "List, add or remove safety tags and portable earths.")
public final class TagsCommand extends ClientCommand {
    static final Table<Tag> TAGS = new Table<Tag>()
            .addColumn("TAG", Tag::id)
            .addColumn("KIND", Tag::kind)
            .addColumn(
                    "ON",
                    tag -> Stream.of(tag.device(), tag.transformer(), tag.node(), tag.line())
                            .filter(Objects::nonNull)
                            .toList())
            .addColumn("OWNERS", tag -> tag.owners().isEmpty() ? "(removed)" : tag.owners())
            .addColumn("NOTE", Tag::note)
            .addColumn("WARNING", tag -> tag.warning() == null ? tag.liveWarning() : tag.warning());

    @Override
    public Integer call() {
        return printTable(Session::listTags, TAGS);
    }

    @Command(name = "add", description = "Add a tag, with you as its owner.")
    int addTag(
            @Parameters(paramLabel = "KIND", description = "${COMPLETION-CANDIDATES}.") TagKind kind,
            @Option(names = "--device", paramLabel = "ID", description = "The switch, for DO_NOT_OPERATE.") @Nullable
                    String device,
            @Option(names = "--line", paramLabel = "ID", description = "The line, for the other kinds.") @Nullable
                    String line,
            @Option(names = "--node", paramLabel = "ID", description = "The node, instead of a line.") @Nullable
                    String node,
            @Option(
                            names = "--transformer",
                            paramLabel = "ID",
                            description =
                                    "The transformer, instead of a line. For PORTABLE_EARTH, --node selects its winding.")
                    @Nullable
                    String transformer,
            @Option(names = "--note", required = true, paramLabel = "TEXT", description = "The purpose.") String note,
            @Option(
                            names = "--already-applied",
                            description =
                                    "State that a crew has applied this PORTABLE_EARTH. It is then recorded even if unsafe, with an alarm.")
                    boolean alreadyApplied) {
        return printRow(
                session -> session.addTag(new Request.AddTag(
                        createRequestId(),
                        kind,
                        names.getOptionalId(SearchHit.Kind.SWITCH, device),
                        names.getOptionalId(SearchHit.Kind.NODE, node),
                        names.getOptionalId(SearchHit.Kind.LINE, line),
                        note,
                        alreadyApplied,
                        names.getOptionalId(SearchHit.Kind.TRANSFORMER, transformer))),
                TAGS);
    }

    @Command(name = "join", description = "Become another owner of a tag.")
    int joinTag(@Parameters(paramLabel = "TAG") String tagId) {
        return printRow(session -> session.joinTag(tagId), TAGS);
    }

    @Command(name = "remove", description = "Stop owning a tag. It is removed with its last owner.")
    int removeTag(@Parameters(paramLabel = "TAG") String tagId) {
        return printRow(session -> session.removeTag(tagId), TAGS);
    }

    @Command(name = "remove-owner", description = "As an administrator, propose to remove an unavailable owner.")
    int removeOwner(
            @Parameters(paramLabel = "TAG") String tagId,
            @Parameters(paramLabel = "OWNER") String owner,
            @Mixin Justification justification) {
        return proposeChange(new AdminAction.RemoveTagOwner(tagId, owner), justification.text);
    }
}
