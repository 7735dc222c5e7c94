/** Read-only views of the grid for displays. */
package io.interlock.console.view;
