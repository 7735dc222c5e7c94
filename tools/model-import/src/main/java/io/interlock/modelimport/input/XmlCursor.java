package io.interlock.modelimport.input;

import io.interlock.core.InvalidInputException;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** Iterates over the elements of an untrusted XML document. It refuses a DTD, and limits nesting and token size. */
public final class XmlCursor implements AutoCloseable {
    private static final int MAX_DEPTH = 64;
    private static final int MAX_BYTES_BETWEEN_ELEMENTS = 4 << 20;

    private final Document document;
    private final LimitedInput input;
    private final XMLStreamReader reader;
    private int depth;

    private XmlCursor(Document document, LimitedInput input) throws XMLStreamException {
        this.document = document;
        this.input = input;
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        reader = factory.createXMLStreamReader(input);
    }

    /** Opens {@code document}, positioned before its root element. */
    public static XmlCursor openDocument(Document document) {
        try {
            LimitedInput input = new LimitedInput(Files.newInputStream(document.file()));
            try {
                return new XmlCursor(document, input);
            } catch (XMLStreamException e) {
                input.close();
                throw createSyntaxError(document, e);
            }
        } catch (IOException e) {
            throw new InvalidInputException("cannot read " + document.name() + ": " + e, e);
        }
    }

    /** Advances to the next start tag in document order, and returns false at the end of the document. */
    public boolean advanceToElement() {
        input.remainingBytes = MAX_BYTES_BETWEEN_ELEMENTS;
        try {
            while (reader.hasNext()) {
                switch (reader.next()) {
                    case XMLStreamConstants.DTD -> throw createError("a DOCTYPE declaration is not allowed");
                    case XMLStreamConstants.END_ELEMENT -> depth--;
                    case XMLStreamConstants.START_ELEMENT -> {
                        if (++depth > MAX_DEPTH) {
                            throw createError("elements are nested more than " + MAX_DEPTH + " levels deep");
                        }
                        return true;
                    }
                    default -> {}
                }
            }
            return false;
        } catch (XMLStreamException e) {
            throw createSyntaxError(document, e);
        }
    }

    /** Returns the depth of the current element, which is 1 for the root. */
    public int getDepth() {
        return depth;
    }

    public QName getName() {
        return reader.getName();
    }

    public @Nullable String findAttribute(String namespace, String localName) {
        return reader.getAttributeValue(namespace, localName);
    }

    /** Consumes the current element, which must contain only text. */
    public String readText() {
        try {
            depth--;
            return reader.getElementText().strip();
        } catch (XMLStreamException e) {
            throw createSyntaxError(document, e);
        }
    }

    /** Creates an error that names the document and the current line. */
    public InvalidInputException createError(String cause) {
        return new InvalidInputException(
                document.name() + ", line " + reader.getLocation().getLineNumber() + ": " + cause);
    }

    @Override
    public void close() {
        try {
            input.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static InvalidInputException createSyntaxError(Document document, XMLStreamException error) {
        String line = error.getLocation() == null
                ? ""
                : ", line " + error.getLocation().getLineNumber();
        String cause = String.valueOf(error.getMessage()).replaceFirst("(?s)^ParseError at .*?Message: ", "");
        return new InvalidInputException(document.name() + line + ": malformed XML: " + cause, error);
    }

    /** Bounds the memory of the parser, which buffers each attribute, comment and text in full. */
    private static final class LimitedInput extends FilterInputStream {
        private int remainingBytes = MAX_BYTES_BETWEEN_ELEMENTS;

        LimitedInput(InputStream input) {
            super(new BufferedInputStream(input));
        }

        @Override
        public int read() throws IOException {
            consumeBytes(1);
            return in.read();
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            int byteCount = in.read(buffer, offset, length);
            consumeBytes(Math.max(byteCount, 0));
            return byteCount;
        }

        private void consumeBytes(int byteCount) throws IOException {
            remainingBytes -= byteCount;
            if (remainingBytes < 0) {
                throw new IOException("one element exceeds the limit of " + MAX_BYTES_BETWEEN_ELEMENTS + " bytes");
            }
        }
    }
}
