package io.interlock.client;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;

/** The Vert.x configuration of HTTP clients: one daemon event loop and no file cache directory. */
public final class ClientVertx {
    private ClientVertx() {}

    public static Vertx createInstance() {
        return Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(1)
                .setUseDaemonThread(true)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
    }
}
