/** One decider for each kind of request. None modifies the state. */
package io.interlock.core.decider.request;
