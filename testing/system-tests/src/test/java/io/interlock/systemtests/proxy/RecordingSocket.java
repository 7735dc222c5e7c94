package io.interlock.systemtests.proxy;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.SocketFactory;

/** A client socket that records both directions in the input format of {@code text2pcap -D}. */
final class RecordingSocket extends Socket {
    private final List<String> lines = new CopyOnWriteArrayList<>();
    private InputStream input;

    String getDump() {
        return String.join("", lines);
    }

    @Override
    public InputStream getInputStream() throws IOException {
        if (input == null) {
            // The buffer turns reads of single bytes into reads of whole segments.
            input = new BufferedInputStream(createRecordingInput());
        }
        return input;
    }

    private InputStream createRecordingInput() throws IOException {
        return new FilterInputStream(super.getInputStream()) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                int count = in.read(bytes, offset, length);
                recordSegment("I", bytes, offset, count);
                return count;
            }
        };
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
        return new FilterOutputStream(super.getOutputStream()) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                recordSegment("O", bytes, offset, length);
                out.write(bytes, offset, length);
            }
        };
    }

    /** Returns a factory whose one unconnected socket is this one. */
    SocketFactory createFactory() {
        return new SocketFactory() {
            @Override
            public Socket createSocket() {
                return RecordingSocket.this;
            }

            @Override
            public Socket createSocket(String host, int port) {
                throw new UnsupportedOperationException();
            }

            @Override
            public Socket createSocket(InetAddress host, int port) {
                throw new UnsupportedOperationException();
            }

            @Override
            public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
                throw new UnsupportedOperationException();
            }

            @Override
            public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
                throw new UnsupportedOperationException();
            }
        };
    }

    private void recordSegment(String direction, byte[] bytes, int offset, int length) {
        if (length > 0) {
            lines.add(direction + " 000000 " + HexFormat.ofDelimiter(" ").formatHex(bytes, offset, offset + length)
                    + "\n");
        }
    }
}
