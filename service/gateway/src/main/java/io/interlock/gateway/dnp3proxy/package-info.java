/** The SCADA proxy for DNP3. It is an outstation for the SCADA, and passes its requests to the gateway's master or to the leader. */
package io.interlock.gateway.dnp3proxy;
