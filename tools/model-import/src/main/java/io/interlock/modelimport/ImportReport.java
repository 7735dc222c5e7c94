package io.interlock.modelimport;

import io.interlock.modelimport.assembly.EquipmentRole;
import io.interlock.modelimport.assembly.ImportWarning;
import io.interlock.modelimport.assembly.SourceNetwork;
import java.util.List;

/** Accounts for every piece of conducting equipment in the source, and lists the assumptions of the import. */
public record ImportReport(int format, String sourceFormat, List<Mapping> equipment, List<Warning> warnings) {
    private static final int FORMAT = 1;

    /** What the source's equipment {@code id} became, and the nodes that it is attached to. */
    public record Mapping(String id, String sourceType, EquipmentRole role, List<String> nodes) {}

    /** One assumption, with all elements that it applies to. */
    public record Warning(ImportWarning code, String message, List<String> elements) {}

    static ImportReport of(String sourceFormat, SourceNetwork network) {
        return new ImportReport(
                FORMAT,
                sourceFormat,
                network.getEquipment().stream()
                        .map(item -> new Mapping(item.id(), item.sourceType(), item.role(), item.nodes()))
                        .toList(),
                network.getWarnings().entrySet().stream()
                        .map(entry ->
                                new Warning(entry.getKey(), entry.getKey().getMessage(), List.copyOf(entry.getValue())))
                        .toList());
    }
}
