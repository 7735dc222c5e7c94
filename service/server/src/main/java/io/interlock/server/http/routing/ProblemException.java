package io.interlock.server.http.routing;

import io.interlock.core.InvalidInputException;
import io.interlock.core.api.RejectedException;
import io.interlock.protocol.http.Problem;
import io.interlock.replica.DeadlineExpiredException;
import io.interlock.replica.ServiceException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An error of the HTTP layer, and the translation of every other error to a problem document. */
public final class ProblemException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private static final Logger LOGGER = LoggerFactory.getLogger(ProblemException.class);

    private final int status;

    public ProblemException(int status, String detail) {
        super(detail, null, false, false);
        this.status = status;
    }

    /** Returns whether {@code error} is a verdict on the request, which then had no effect. */
    static boolean isRejection(Throwable error) {
        return (error instanceof CompletionException ? error.getCause() : error) instanceof InvalidInputException;
    }

    static Problem toProblem(Throwable error) {
        if (error instanceof CompletionException && error.getCause() != null) {
            return toProblem(error.getCause());
        }
        int status = switch (error) {
            case ProblemException problem -> problem.status;
            case RejectedException rejected -> rejected.getRejection().kind().getHttpStatus();
            case InvalidInputException invalid -> 400;
            case DeadlineExpiredException expired -> 410;
            case ServiceException failure -> failure.getKind() == ServiceException.Kind.OVERLOADED ? 429 : 503;
            default -> 500;
        };
        String detail = String.valueOf(error.getMessage());
        if (status == 500) {
            LOGGER.error("Request failed with an unexpected exception", error);
            detail = "Internal error; see the replica's log";
        }
        return new Problem("about:blank", HttpResponseStatus.valueOf(status).reasonPhrase(), status, detail);
    }
}
