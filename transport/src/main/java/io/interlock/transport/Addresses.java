package io.interlock.transport;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses {@code host:port} addresses. */
public final class Addresses {
    private static final Pattern ADDRESS = Pattern.compile("(?:\\[(?<ipv6>.+)]|(?<host>[^:/\\s]+)):(?<port>\\d{1,5})");

    private Addresses() {}

    /** Returns {@code address} without resolving its host. An IPv6 literal is written in brackets. */
    public static InetSocketAddress parse(String address) {
        Matcher matcher = ADDRESS.matcher(address);
        if (!matcher.matches() || Integer.parseInt(matcher.group("port")) > 65_535) {
            throw new IllegalArgumentException("address \"" + address + "\" is not host:port with a port up to 65535");
        }
        String host = matcher.group(matcher.group("host") == null ? "ipv6" : "host");
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(matcher.group("port")));
    }

    /** Blocks for the name lookup. The result stays unresolved if the lookup fails. */
    @SuppressWarnings("AddressSelection") // A peer is one host; redundancy comes from several peers.
    public static InetSocketAddress resolve(InetSocketAddress address) {
        return new InetSocketAddress(address.getHostString(), address.getPort());
    }
}
