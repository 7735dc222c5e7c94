package io.interlock.gateway.driver;

import io.interlock.core.InvalidInputException;
import io.interlock.transport.Addresses;
import java.net.InetAddress;
import java.util.List;

/**
 * The settings that all SCADA proxies of one protocol share.
 *
 * @param user the account that requests permits for the SCADA
 * @param allowedClients the IP addresses from which the SCADA may connect
 */
public record ProxySettings(String user, List<String> allowedClients, boolean plaintext) {
    public ProxySettings {
        if (user.isBlank() || allowedClients.isEmpty()) {
            throw new InvalidInputException("proxy needs a user and at least one address in allowedClients");
        }
        allowedClients.forEach(ProxySettings::parseClient);
    }

    public boolean isClientAllowed(InetAddress address) {
        return allowedClients.stream().map(ProxySettings::parseClient).anyMatch(address::equals);
    }

    private static InetAddress parseClient(String client) {
        return Addresses.parseIpLiteral(client)
                .orElseThrow(
                        () -> new InvalidInputException("allowedClients has '" + client + "', expected an IP address"));
    }
}
