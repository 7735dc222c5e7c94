package io.interlock.modelimport;

import io.interlock.core.InvalidInputException;
import io.interlock.core.model.GridModel;
import io.interlock.modelimport.assembly.ImportWarning;
import io.interlock.modelimport.assembly.ModelAssembler;
import io.interlock.modelimport.assembly.QuestionFinder;
import io.interlock.modelimport.assembly.SourceNetwork;
import io.interlock.modelimport.cgmes.CgmesReader;
import io.interlock.modelimport.iidm.IidmReader;
import io.interlock.modelimport.input.Document;
import io.interlock.modelimport.input.ExpandedInput;
import io.interlock.modelimport.input.XmlCursor;
import io.interlock.modelimport.overlay.Overlay;
import io.interlock.modelimport.overlay.Question;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Converts a CGMES or IIDM export into a validated model. The root element of each file selects its reader. */
public final class ModelImporter {
    /** An imported model, the account of how it was derived, and what an overlay should still answer. */
    public record Result(GridModel model, ImportReport report, List<Question> questions) {}

    private ModelImporter() {}

    /**
     * Imports a file, archive or directory.
     *
     * @param progress receives one line at the start of each step
     * @throws InvalidInputException if any conducting equipment cannot be mapped, or the input is malformed
     */
    public static Result importModel(Path input, ImportOptions options, Consumer<String> progress) {
        Overlay overlay = new Overlay(options.overlayRows());
        SourceNetwork network = new SourceNetwork(overlay);
        String sourceFormat;
        progress.accept("Opening " + input);
        try (ExpandedInput files = new ExpandedInput()) {
            files.addPath(input);
            files.getSkippedNames().forEach(name -> network.addWarning(ImportWarning.FILE_SKIPPED, name));
            sourceFormat = readDocuments(input, files.getDocuments(), network, progress);
        }
        if (options.assumesConnected()) {
            network.connectTerminals();
        }
        progress.accept("Mapping " + network.getEquipment().size() + " pieces of equipment");
        GridModel model = GridModel.compile(ModelAssembler.assembleModel(network, options.isInVolts()));
        overlay.getUnmatchedRows()
                .forEach(row -> network.addWarning(ImportWarning.OVERLAY_ROW_UNMATCHED, row.getLabel()));
        return new Result(model, ImportReport.of(sourceFormat, network), QuestionFinder.findQuestions(network));
    }

    /** Returns the name of the source format. */
    private static String readDocuments(
            Path input, List<Document> documents, SourceNetwork network, Consumer<String> progress) {
        List<Document> cgmesDocuments = new ArrayList<>();
        List<Document> iidmDocuments = new ArrayList<>();
        for (Document document : documents) {
            try (XmlCursor cursor = XmlCursor.openDocument(document)) {
                cursor.advanceToElement();
                if (CgmesReader.isRootElement(cursor.getName())) {
                    cgmesDocuments.add(document);
                } else if (IidmReader.isRootElement(cursor.getName())) {
                    iidmDocuments.add(document);
                } else {
                    network.addWarning(ImportWarning.FILE_SKIPPED, document.name());
                }
            }
        }
        if (iidmDocuments.isEmpty() && !cgmesDocuments.isEmpty()) {
            CgmesReader.readNetwork(cgmesDocuments, network, progress);
            return "CGMES";
        }
        if (iidmDocuments.size() == 1 && cgmesDocuments.isEmpty()) {
            progress.accept("Reading IIDM file " + iidmDocuments.getFirst().name());
            IidmReader.readNetwork(iidmDocuments.getFirst(), network);
            return "IIDM";
        }
        throw new InvalidInputException(input + ": expected either CGMES files or one IIDM file, but found "
                + cgmesDocuments.size() + " CGMES and " + iidmDocuments.size() + " IIDM files");
    }
}
