// Keeps the keyboard focus near a control that an update removes.
//
// The focus moves to the element that replaces the control, never to another control, so that a repeated Enter
// activates nothing.

const CONTROL_SELECTOR = "a, button, input, select, summary, textarea, [role=button]";

/** The focused element outside dialogs and its ancestors, each with its index among its siblings. */
let focusPath = [];

function recordFocus({ target }) {
  if (!target.closest("dialog")) {
    focusPath = [];
    for (let element = target; element.parentElement; element = element.parentElement) {
      focusPath.push({ element, index: [...element.parentElement.children].indexOf(element) });
    }
  }
}

function restoreFocus(mutations) {
  if (document.activeElement !== document.body || document.querySelector("dialog[open]")) {
    return;
  }
  const depth = focusPath.findIndex(({ element }) => element.isConnected);
  if (depth === 0 && mutations.some(({ removedNodes }) => removedNodes[0]?.nodeName === "DIALOG")) {
    // The browser returns the focus only if no other dialog opened this one.
    focusPath[0].element.focus({ preventScroll: true });
  } else if (depth > 0) {
    const parent = focusPath[depth].element;
    const successor = parent.children[focusPath[depth - 1].index];
    const target = successor && !successor.matches(CONTROL_SELECTOR) ? successor : parent;
    target.tabIndex = -1;
    target.focus({ preventScroll: true });
  }
}

export function trackFocus() {
  document.addEventListener("focusin", recordFocus);
  document.addEventListener("pointerdown", ({ target }) => {
    if (!target.closest(`dialog, ${CONTROL_SELECTOR}`)) {
      focusPath = [];
    }
  });
  new MutationObserver(restoreFocus).observe(document.body, { childList: true, subtree: true });
}
