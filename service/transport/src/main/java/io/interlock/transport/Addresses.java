package io.interlock.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses, resolves and classifies {@code host:port} addresses. */
public final class Addresses {
    private static final Pattern ADDRESS = Pattern.compile("(?:\\[(?<ipv6>.+)]|(?<host>[^:/\\s]+)):(?<port>\\d{1,5})");
    private static final Pattern LOOPBACK_LITERAL = Pattern.compile("localhost|::1|127(\\.\\d+){3}");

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

    /** Returns whether {@code host} is a loopback address on every machine. Does no name lookup. */
    public static boolean isLoopbackLiteral(String host) {
        return LOOPBACK_LITERAL.matcher(host).matches();
    }

    /** Returns whether {@code host} resolves to loopback addresses only. Blocks for the name lookup. */
    public static boolean isLoopback(String host) {
        try {
            return Arrays.stream(InetAddress.getAllByName(host)).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException e) {
            return false;
        }
    }

    /** Parses an IPv4 or IPv6 address. Does no name lookup. */
    public static Optional<InetAddress> parseIpLiteral(String text) {
        return Optional.ofNullable(NetUtil.createInetAddressFromIpAddressString(text));
    }
}
