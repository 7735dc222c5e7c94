/** An approximate DC load flow. It is not trusted: the kernel reads nothing from it. {@link io.interlock.core.loading.DcLoadFlow} is the entry. */
package io.interlock.core.loading;
