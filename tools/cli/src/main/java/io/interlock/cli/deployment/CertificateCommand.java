package io.interlock.cli.deployment;

import com.google.auto.service.AutoService;
import io.interlock.cli.Subcommand;
import io.interlock.deployment.CertificateIssuer;
import io.interlock.transport.Identity;
import io.interlock.transport.TlsFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code interlock certificate}. */
@AutoService(Subcommand.class)
@Command(name = "certificate", description = "Issue or renew the certificate of a replica, gateway, station or SCADA.")
public final class CertificateCommand implements Subcommand {
    @Parameters(index = "0", paramLabel = "ROLE", description = "One of ${COMPLETION-CANDIDATES}.")
    Identity.Role role;

    @Parameters(
            index = "1",
            paramLabel = "ID",
            description = "The replica, gateway or station id, or the SCADA's user name.")
    String id;

    @Option(
            names = "--authority",
            required = true,
            paramLabel = "DIRECTORY",
            description = "The authority directory that init wrote.")
    Path authorityDirectory;

    @Option(names = "--output", required = true, paramLabel = "DIRECTORY", description = "Receives the PEM files.")
    Path outputDirectory;

    @Option(
            names = "--host",
            split = ",",
            paramLabel = "HOST",
            description = "Names or addresses for HTTPS. Default: those of the certificate that is renewed.")
    List<String> hosts = new ArrayList<>();

    @Override
    public Integer call() {
        Identity identity = new Identity(role, id);
        Path initialDirectory = authorityDirectory
                .toAbsolutePath()
                .normalize()
                .resolveSibling(id)
                .resolve("tls");
        CertificateIssuer.open(authorityDirectory)
                .writeTlsFiles(
                        outputDirectory,
                        List.of(identity),
                        hosts.isEmpty()
                                ? CertificateIssuer.findHosts(identity, List.of(outputDirectory, initialDirectory))
                                : hosts);
        System.out.println("Wrote " + TlsFiles.locate(outputDirectory, identity).certificate() + " and its key.");
        return 0;
    }
}
