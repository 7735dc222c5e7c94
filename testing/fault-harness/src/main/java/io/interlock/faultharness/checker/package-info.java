/** Tests the record of a run against each guarantee. It reports only violations that the record proves. */
package io.interlock.faultharness.checker;
