package io.interlock.cli.client;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.client.Session;
import io.interlock.core.api.InboxItem;
import picocli.CommandLine.Command;

/** {@code interlock inbox}. */
@AutoService(Subcommand.class)
@Command(name = "inbox", description = "List the approvals, handovers and commands in doubt that await you.")
public final class InboxCommand extends ClientCommand {
    @Override
    public Integer call() {
        return printTable(
                Session::listInboxItems,
                new Table<InboxItem>()
                        .addColumn("KIND", InboxItem::kind)
                        .addColumn("ID", InboxItem::id)
                        .addColumn("MESSAGE", InboxItem::message));
    }
}
